# TO4. One damaged segment failed the whole export

- **Found by:** a model tester of the operator's tools.
- **Showed as:** With one flipped bit, `restore --export --allow-incomplete` exported no shard, and wrote no cluster.
- **Cause:** The read error ended the search. So did a damaged record of a move.
- **Fix:** Both are reported problems. The export tries each store, omits only that segment, and goes on with those that [owner records](../export-attribution.md) attribute. They also reveal a missing last segment.
- **Cost:** None.
- **Test:** `an_unreadable_segment_is_reported_and_omits_only_its_own_events`.
- **Changed check:** `an_export_fails_on_a_gap` now requires the segment after the gap too, and keeps its former assertions for a store without owner records.
