# TM4. A healthy shard decided no new random id after an accepted loss (open)

- **Found by:** a model tester, on real nodes.
- **Showed as:** After a restore whose lost segment had a version 4 id, `status` said `healthy`, but each new version 4 id stayed `unknown` and each new payroll exited with 4.
- **Cause:** The rebuilt id index [keeps a gap](../lost-segments.md) for that segment. Nothing shows that a new id was not in it, so a decision could pay twice.
- **Fix:** None for the outage. `status` and the manual name the cause and the remedies: version 7 ids, or a repair from a store that has the segment. The verdict stays `healthy`, so that `status --wait` ends.
- **Test:** `status_names_the_remedies_for_an_id_index_with_lost_segments`. Expected to fail: `known_issue_a_restored_shard_with_lost_segments_decides_no_new_random_id`.
