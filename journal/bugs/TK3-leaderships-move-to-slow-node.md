# TK3. Leaderships moved to a node with a slow outbound link

- **Found by:** a model tester of the fix for [HO2](HO2-step-down-on-saturated-links.md). The move is older, but the slow leader used to step down again.
- **Showed as:** With 400 kbit/s out of one of three nodes, a healthy node's shard moved there, and saved about a seventh as much.
- **Causes:** The slow node's shards had little load, so it seemed to have room. Only a finished commit marked it as congested, and the moves of hot leaders ignored that mark.
- **Fix:** An entry that has waited 1 s for a slow link counts as a slow commit. No leader moves to a node whose slowdown exceeds that of its own by over 20 points.
- **Failed attempt:** With only the second change, a shard still moved after 8 and 12 s in two runs.
- **Measured:** No shard moved to the slow node in three runs on real nodes, against a move in each of three before. The healthy nodes' shards saved 784,000 to 832,000 transfers each, as without the fault.
- **Cost:** A node that has had slow commits gets leaders from balancing later. The effect on peak throughput was not measured. A node that has sent nothing large shows no slow link, so it can still get a leader, and keeps it.
- **Test:** `no_leadership_moves_to_a_node_behind_a_slow_outbound_link` and `a_slow_node_gets_no_leadership_although_its_load_is_low`. Expected to fail: `known_issue_a_node_that_has_sent_no_large_entry_gets_a_leader_behind_a_slow_outbound_link`.
