# A full archive blocks the drain of a restarted node

- **Found by:** a model tester of the peers.
- **Showed as:** A node started while the archive refused writes. `drain-node` waited, although the archive had all of the node's segments. It finishes once a write succeeds, and nothing is lost.
- **Cause:** A replica that leaves deletes its segments only after the [sharing check](lead-added-node-with-private-archive.md), which writes an object at each start.
- **Options:** Reading the segments back is not enough, since a private copy can hold the only ones. An object of an earlier start is in every later copy too. A stored confirmation misses a mount that changed at the restart. Having a confirmed peer read each segment's object needs a new message, and after a restart of all nodes no peer is confirmed.
- **Fix:** None. Each small change trades a delay for a possible loss of history.
- **Test:** `known_issue_a_restarted_node_is_not_drained_while_the_archive_is_full`.
