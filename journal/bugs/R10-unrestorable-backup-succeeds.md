# R10. A backup that could not be restored reported success

- **Found by:** a model tester, on real nodes of 0.2.0.
- **Showed as:** `create` exited with 0 over a missing or truncated segment.
- **Cause:** A listed name counted as an intact object.
- **Fix:** `create` reads every object, and refuses the archive's store. See [backup.md](../backup.md).
- **Cost:** Each backup reads all history, unless it is `--quick`.
- **Test:** `a_backup_repairs_what_earlier_ones_left_damaged`, `a_backup_fails_without_an_archived_segment_and_refuses_the_archive_as_its_store`.
