# A copy stayed on a target that was too slow

- **Found by:** a model, with the simulator's [pairs of faults](../link-views.md).
- **Showed as:** A rebuild or drain never finished, although healthy nodes were free.
- **Cause:** A node without replicas has no peers to be compared with, so one with 1 s per append was chosen. Its learner never caught up.
- **Fix:** A copy moves on once its target has been slow for `dead_node_timeout_ms` without a download.
- **Cost:** The repair takes that much longer than with a healthy first target.
- **Test:** `a_copy_moves_on_from_a_target_that_is_too_slow_to_catch_up`.
