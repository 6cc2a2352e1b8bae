# `recover-shard` forgot a node that stopped during its wait

- **Found by:** a model tester of the recovery fixes. It is a regression from [the wait for cut-off nodes](recovery-skips-cut-off-node.md).
- **Showed as:** The node with the newest replica stopped 16 s into a wait of 20 s for another node. The command recovered an old copy, and a credited payment was lost.
- **Cause:** Only the last survey was used.
- **Fix:** The command refuses if that survey lacks a node that answered an earlier one. A second tester showed that an answer to the discovery must count too.
- **Options:** Keeping the earlier answer would plan a recovery from a stopped node, or from an outdated status.
- **Cost:** The operator must repeat the command. A node in a crash loop could cause the refusal every time, so the message names `--lost-nodes`, which exempts it.
- **Test:** `a_recovery_is_refused_if_a_node_stops_during_its_wait`, and `a_node_that_answers_only_the_discovery_causes_a_refusal_unless_it_is_listed_as_lost`.
