# A lower replica count removed a live voter

**Found by** CI, where `the_replica_count_changes_in_both_directions_under_load` hung.

**How it showed.** Two of five nodes were killed, and `set-replica-count 3` followed within 0.6 s. One shard dropped a live voter, was left with two of four, and never had a leader again.

**Cause.** The planner and the shard's leader both take a node for alive until a timeout ends. That code is the same in 0.4.0.

**Fix.** A shard with a surplus counts as converged only once each of its nodes has reported a map with the new count. A node that died before the command never does, so it is removed first.

**Cost.** A lower count waits for one more report. Two nodes that die during the change can still stop a shard, as they would after it.

**Test.** `five_replicas::a_lower_count_right_after_two_deaths_keeps_the_live_replicas`, which fails without the fix.
