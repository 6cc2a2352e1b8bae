# `recover-shard` forgot a node that stopped during its wait

- **Found by:** a model tester of the recovery fixes. It is a regression from [the wait for cut-off nodes](recovery-skips-cut-off-node.md).
- **Showed as:** The node with the newest replica stopped 16 s into a wait of 20 s for another node. The command recovered an old copy, and a credited payment was lost.
- **Cause:** Only the last survey was used.
- **Fix:** The command refuses if that survey lacks a node that answered an earlier one. A second tester showed that an answer to the discovery must count too.
- **Options:** Keeping the earlier answer would plan a recovery from a stopped node, or from an outdated status.
- **Cost:** The operator must repeat the command.
- **Test:** The second iteration of `a_recovery_waits_for_a_node_that_fails_immediately_until_its_port_refuses_connections`.
