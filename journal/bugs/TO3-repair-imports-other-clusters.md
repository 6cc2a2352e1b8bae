# TO3. `repair-archive --all` imported other clusters' segments, and `resend` paid their transfers

- **Found by:** a model tester of the operator's tools.
- **Showed as:** Two clusters shared a store of backups. After a refill from it, `restore --export` exited with 0 and listed the other cluster's transfers.
- **Cause:** The command copied every object of `--from`, and no marker, so the archive looked like that of one cluster.
- **Fix:** From a store that others may have used, the nodes copy the objects that their histories name. They go on after a missing one, for `--accept-data-loss`. See [the design](../export-attribution.md).
- **Cost:** The nodes must reach such a store. A backup or a move with a lost object copies the others before it fails.
- **Tests:** `a_full_repair_takes_only_the_own_history_from_a_shared_store_of_backups`, `a_repair_that_accepts_a_loss_takes_the_later_segments_from_a_shared_store`.
