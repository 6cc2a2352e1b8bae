# `remove-node` dropped a retained history from view

- **Found by:** a model tester of the operator's tools.
- **Showed as:** A node had the only copy of a confirmed transfer in a retained history. `drain-node` and `remove-node` succeeded without a word, and `status` then listed none, so the machine looked safe to discard.
- **Cause:** Both commands looked only at replicas.
- **Fix:** `remove-node` is refused until the histories are deleted, and `drain-node` warns. A warning alone was not chosen, since no script reads it, and a later move of the archive omits the objects of a removed node's histories.
- **Limit:** A node that is down reports nothing, and can still be removed.
- **Cost:** One more step before the removal of such a node.
- **Test:** `a_node_is_not_removed_while_it_retains_a_history`.
  Expected to fail: `known_issue_a_stopped_node_is_removed_although_it_retains_a_history`.
