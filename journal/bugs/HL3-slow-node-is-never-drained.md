# HL3. A slow node was never drained

- **Found by:** a model tester of node health.
- **Showed as:** `drain-node` was accepted, and moved nothing. After the fix of HL2 the case passed with 300 ms per sync, and still failed with 1.5 s.
- **Cause:** A drain moved only replicas of shards whose voters were all caught up, the draining one included.
- **Fix:** A majority of caught-up voters is enough. If the node is replaced everywhere, but its disk or its link to a leader keeps it from deleting its replicas, `drain-node` fails with that cause after 5 s.
- **Cost:** None measured. It needs cluster version 9.
- **Test:** `a_node_with_a_slow_or_hung_disk_is_drained` and `a_drain_names_what_keeps_a_replaced_node_from_deleting_its_replicas`.
