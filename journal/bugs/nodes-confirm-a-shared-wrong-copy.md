# Two added nodes that shared a wrong copy of the archive confirmed each other

- **Found by:** a model tester of the peers, as the remainder of [the private copy](lead-added-node-with-private-archive.md).
- **Showed as:** Both nodes passed the sharing check. A leader among them uploaded to the copy, and they evicted segments that the archive lacked.
- **Cause:** Any peer's confirmation counted, even if that peer was unconfirmed.
- **Fix:** A node answers a query only if it is confirmed, or is a trust anchor: the active node with the lowest id, or the next one, [in another zone if possible](trust-anchors-in-one-zone.md). Other added nodes therefore need a chain of confirmations from an older node. No message or stored layout changes.
- **Cost:** If both anchors are down and every other node has restarted, nothing is uploaded or evicted until one returns or is removed. After a restart of all nodes, confirmations spread from the anchors by one hop a second.
- **What remains:** An anchor that has the wrong copy confirms the others that have it. That takes the growth of a cluster of one node or one zone, the replacement of an anchor's machine, or the drain of all older nodes but one despite the `private copy` error.
- **Test:** `two_added_nodes_that_share_a_wrong_copy_do_not_confirm_each_other`, `restarted_nodes_evict_while_the_first_node_is_down`, and `known_issue_two_nodes_that_replace_older_ones_evict_history_to_their_wrong_copy` for the remainder.

These options were rejected by analysis, and not built:

| Option | Why not |
|---|---|
| One anchor | Its loss stops eviction on a restarted cluster. With node 0 down, nodes 3 and 4 see the same messages whether their store is right or wrong. |
| Draining nodes as anchors | Two that are drained and stopped, but not yet removed, would stop eviction after a restart |
| A majority of the members | Two of three nodes with the wrong copy are one, and 1,000 nodes would each need 500 reads |
| Any denial is a veto | One private copy stops every node that restarts, and the result depends on which reply arrives first |
| Require the newest archived object | A recent copy has it, and a new cluster has none |
| Store the confirmation on the node's disk, or in the map | Needs a format version, and says nothing about a mount that changed at a restart. Together with the check at each start, it could replace the anchors for added nodes. |
