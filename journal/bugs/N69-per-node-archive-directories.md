# N69. `set-archive` accepted a different directory on each node

- **Found by:** a model tester of the nodes.
- **Showed as:** A rolling replacement at `healthy` deleted the only copies of archived segments.
- **Cause:** A later URL was probed only for the marker, which every copy has.
- **Fix:** One node writes an object under a new random name, which every node must read, also when it copies. For a node that is added later, see [its own entry](lead-added-node-with-private-archive.md).
- **Cost:** One small object per node and command stays in the store. An unchanged URL needs every node too.
- **Test:** `a_move_is_refused_if_each_node_has_its_own_copy_of_the_store`.
