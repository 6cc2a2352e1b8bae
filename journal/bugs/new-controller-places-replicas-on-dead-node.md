# A new leader of shard 0 put replicas back on a dead node

- **Found by:** a model tester of node health.
- **Showed as:** After a dead node had been replaced, an election of shard 0 moved replicas onto it again.
- **Cause:** A new controller took every node for alive during its first 3 s, and the dead one was the emptiest.
- **Fix:** No replica goes to a node that has yet to report in this term, or that is silent.
- **Cost:** A node becomes a target up to 1 s later after such an election.
- **Test:** `a_new_leader_of_the_map_puts_no_replica_on_a_dead_node`.
