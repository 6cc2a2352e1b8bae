# LS16. A second recovery made a revoked token valid

Found by a model tester of recovery.

**Symptom.** A token was revoked after a recovery of shard 0. After a power loss, the shard was recovered from a replica that had missed the first recovery. Two connected nodes knew the
revocation, but the token moved money.

**Cause.** A rebooted node's map is replaced whole, unless it is of the history that the recovery continued. That rule keeps out a drill's map, and a map of a recovery that was not continued has the same fields.

**Fix.** No node can tell those two apart, so the safe outcome wins: after a recovery, such a map supplies its revocations and node removals, which can only take access away.
It supplies no archive, node, asset or setting. A drill that began after the latest recovery, or beside a cluster that was never recovered, is still ignored.

Requiring a lower epoch would have been narrower, but an epoch that the second command did not hear of can be the higher one.

**Cost.** If a drill's clone meets the live cluster and shard 0 is then recovered, the drill's revocations and removals take effect.

**Test.** `a_second_recovery_keeps_a_revocation_that_only_rebooted_nodes_have_from_the_first` in `simulator/tests/simulator/one_map.rs`.
