# TK2. Disk stalls that had ended delayed the step-down for a network fault

- **Found by:** a model tester of the fix for [K10](K10-leaderships-move-while-all-disks-are-slow.md), which caused it.
- **Showed as:** After every disk had stalled twice for 15 s, a leader whose large packets were lost stopped its shard for 42 s.
- **Cause:** The comparison period applied to every stall of a leader, although it compares only disks.
- **Fix:** It applies only if the leader's WAL has stalled while the entry waited.
- **Measured:** The outage on real nodes was 5.9 and 6.0 s in two runs.
- **Test:** `disk_stalls_that_have_ended_do_not_delay_the_step_down_for_a_network_fault`.
