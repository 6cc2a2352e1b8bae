# `set-replica-count --no-wait` reported the new count as reached

- **Found by:** a model, as a lead from the code.
- **Showed as:** It printed "the replica count is 5" before any replica had moved.
- **Cause:** Both modes had one message.
- **Fix:** It says that the change has started.
- **Cost:** None.
- **Test:** `the_replica_count_changes_in_both_directions_under_load`.
