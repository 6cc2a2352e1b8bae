# An added node with a private copy of the archive kept archived history to itself

- **Found by:** a model tester of the nodes, as the remainder of [N69](N69-per-node-archive-directories.md).
- **Showed as:** The node read an object back from its own copy, and deleted the segment. Once every replica of a shard was on such a node, the shared store lacked new history.
- **Cause:** Only `set-archive` showed that the nodes share the store. A later node needed only the marker.
- **Options:** A check in `add-node` fails, since the node does not run yet. Watching the other nodes' periodic probes change needs no message, but takes 12 s after each start. A majority's confirmation would stop drains after the loss of two nodes.
- **Fix:** After each start and each change of the URL, a node writes an object under a random name, and asks up to three peers a second to read it. Until one has, it does not upload, scrub or evict, and a replica that leaves keeps its segments. A peer that has the marker and lacks the object makes the cluster `degraded`. The only member of a cluster needs no peer.
- **Cost:** Two new peer messages. One small object per start of a node stays in the store. A node that starts while the store is full, or without a peer, evicts nothing until that ends. Nodes that share the same wrong copy [can confirm each other](nodes-confirm-a-shared-wrong-copy.md).
- **Test:** `an_added_node_deletes_nothing_while_its_store_is_a_private_copy`.
