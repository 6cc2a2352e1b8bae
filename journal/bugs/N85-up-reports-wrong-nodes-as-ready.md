# N85. `bursa up` started removed nodes, and reported the nodes of another command as ready

- **Found by:** a model tester of the nodes.
- **Showed as:** "4 nodes are ready" after a removal; a second `up` kept running without nodes.
- **Cause:** `removed_nodes` was ignored, and the probe reached the running nodes before the children had exited.
- **Fix:** `up` skips removed nodes, and first tries each node directory's lock, which also finds nodes that were started by hand.
- **Cost:** None.
- **Test:** `a_removed_node_is_not_ready_and_is_not_started_again`.
