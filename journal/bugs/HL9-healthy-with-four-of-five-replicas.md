# HL9. `healthy` with four of five replicas

- **Found by:** a model tester of node health.
- **Showed as:** A drain during the growth to five replicas left four for good. Two failed nodes then stopped the healthy cluster.
- **Cause:** The verdict lowered the required count to the number of active nodes, and a drain checked only the replicas that existed.
- **Fix:** Only the default count yields to a cluster of one or two nodes. `drain-node` and the wait of `set-replica-count` refuse if too few active nodes remain, and `status` has a note.
- **Cost:** A cluster that is in this state reads `degraded` after the upgrade.
- **Test:** `four_replicas_of_five_are_not_healthy` and `a_drain_leaves_enough_nodes_for_a_replica_count_that_the_shards_have_yet_to_reach`.
