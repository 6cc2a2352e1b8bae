# Clients cannot find a leader outside the placement while the placed nodes are down (open)

- **Found by:** a model tester of the recovery fixes.
- **Showed as:** A shard's three placed nodes stopped during a drain, and it was recovered from the draining node. HTTP worked, but `recover-shard` exited with 3, and other commands with 4. Nothing was lost.
- **Cause:** The client's search probes only the placed nodes and the leaders that they name.
- **Options:** Probing other members would find it, but changes the connections of every failover. It was not tried. Starting the placed nodes, even with empty disks, ends the outage.
- **Test:** `known_issue_a_leader_outside_the_placement_is_not_found_while_the_placed_nodes_are_down`.
