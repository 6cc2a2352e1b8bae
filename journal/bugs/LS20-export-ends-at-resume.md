# LS20. `restore --export` listed nothing after a `resume-shard`

- **Found by:** a model tester.
- **Showed as:** After a backup and a lossless resume, no option exported the archived transfers.
- **Cause:** Every `recovered` event was taken for the start of a restored cluster.
- **Fix:** An owner record, or the store's only marker, shows whose segment it is. A recovery under the cluster's own id is reported with its time, and `--allow-incomplete` exports past it.
  [The design](../export-attribution.md) says why that stays the operator's decision.
- **Cost:** One more small upload per segment.
- **Tests:** `an_export_continues_past_a_resume_and_reports_it`, `an_export_from_an_inherited_archive_has_every_own_segment_and_no_other`.
