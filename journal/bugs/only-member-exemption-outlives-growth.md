# A node that had been the only member never checked its archive store

- **Found by:** a model tester of the peers.
- **Showed as:** Node 0 of a cluster that began with one node was erased, and restarted with a private copy of the archive. It reported no error, and evicted history to the copy. A node whose cluster grew while it ran skipped the check too.
- **Cause:** The exemption of the only member set the same flag as a peer's confirmation, and only a new URL cleared it. An erased node starts on the map of `init`, which had one member.
- **Options:** Clearing the flag when the member count changes would also discard real confirmations.
- **Fix:** Only a confirmation is stored. The exemption is computed from the current map, and requires that the only member is this node.
- **Cost:** After the first `add-node`, the first node uploads and evicts nothing until the added node runs.
- **Test:** `the_erased_first_node_of_a_grown_cluster_checks_its_store`, `the_only_node_checks_its_store_once_the_cluster_grows`.
