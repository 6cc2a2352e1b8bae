# R20. Backups and restores stalled

- **Found by:** a model tester, on real nodes of 0.2.0.
- **Showed as:** Retried backups blocked each other, a slow store timed out, and an interrupted `restore` could not be repeated.
- **Cause:** A refused attempt armed other shards, each object had a fixed timeout, and `restore` wrote in place.
- **Fix:** Backups do not exclude each other, downloads have an idle timeout, and `restore` renames complete directories. See [backup.md](../backup.md).
- **Cost:** A replica keeps up to four cuts.
- **Test:** `interrupted_and_concurrent_backups_block_no_other`, `slow_commands_finish_and_an_interrupted_restore_can_be_repeated`.
