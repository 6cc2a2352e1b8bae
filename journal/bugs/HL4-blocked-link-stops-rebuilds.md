# HL4. One blocked link stopped all rebuilds

- **Found by:** a model tester of node health.
- **Showed as:** No replica of a dead node was rebuilt, even in shards at neither end of the link.
- **Cause:** Every shard that had not converged counted as a copy in progress. A copy also never finished if its leader could not reach the target.
- **Fix:** Leaders report their members, and only copies that can finish count. The planner avoids blocked links, and redirects a copy from one. While a move waits, the voter that reaches the most placed nodes leads. A node whose disk has hung for `dead_node_timeout_ms` counts as dead.
- **Cost:** Each report to shard 0 has the members of the node's shards. It needs cluster version 9.
- **Test:** `a_dead_node_is_replaced_beside_a_blocked_link_also_if_only_one_target_exists`, `a_copy_moves_on_from_a_target_that_its_shard_cannot_reach` and `the_voter_that_reaches_a_new_replica_leads_until_the_link_returns`.
