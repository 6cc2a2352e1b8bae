# `remove-node` gave a dead node's replicas to full disks

- **Found by:** a model tester, as a lead.
- **Showed as:** With one of five disks full, removing a dead node placed 5 more replicas on it, which it cannot copy.
- **Cause:** [N40](N40-full-disks-block-replica-moves.md) made the controller avoid such nodes, but `remove-node` chooses its own targets with `evacuate_node`.
- **Fix:** It chooses a node whose disk is full or stalled only if no other can take the replica. Refusing the removal was rejected, since a dead node's certificate must be revocable.
- **Cost:** None.
- **Test:** `the_removal_of_a_dead_node_moves_no_replica_to_a_full_disk`.
