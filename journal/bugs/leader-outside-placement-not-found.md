# Clients cannot find a leader outside the placement while the placed nodes are down

- **Found by:** a model tester of the recovery fixes.
- **Showed as:** A shard's three placed nodes stopped during a drain, and it was recovered from the draining node. HTTP worked, but `recover-shard` exited with 3, and other commands with 4. Nothing was lost.
- **Cause:** The client's search probes only the placed nodes and the leaders that they name.
- **Fix:** After each 0.5 s in which no replica has named or denied a leader, the search asks one member outside the placement. A leader announces itself to every member, so any of them names it.
- **Options:** Probing all members would open a connection to each during every outage. Probing only draining nodes misses a replica that is being moved for balance.
- **Cost:** While a shard has no replica that answers, a client opens about two more connections per second, which its shards share. Each new command takes 0.5 s to find such a leader.
- **Test:** `a_leader_outside_the_placement_is_found_while_the_placed_nodes_are_down_or_silent`. On four real nodes, `recover-shard`, `balance` and `transfer` each took under 1 s, where they had timed out.
