# No backup succeeded after an accepted loss of archived history

- **Found by:** a model tester, on real nodes.
- **Showed as:** After `repair-archive --all --accept-data-loss` had left a gap, every `backup create` exited with 3, and the cluster never became `healthy`.
- **Cause:** The command wrote only the store's marker. No shard recorded the gap, so each copy ended with the damage of the first lost segment.
- **Fix:** Each shard [commits its lost segments](../lost-segments.md) from cluster version 9. Copies, verification, restores, moves, evictions, the scrubber and health tolerate them. Queries do not, so a resend of a lost id gets no answer.
- **Cost:** The command reads the archive once more while there is a gap, and still exits with 1. Such a backup restores only with `--archive`.
- **Tests:** `an_accepted_loss_stops_no_backup_restore_or_move`, and `crates/storage/tests/storage/lost_segments.rs`.
