# A node with an ignored map never received a live revocation that it had missed

- **Found by:** reading the code for [UM2](UM2-majority-ignores-recovered-revocation.md), and shown on real nodes.
- **Showed as:** In a cluster with [two maps](drill-map-splits-cluster.md), a node with the drill's map was down while a token was revoked. After its return it kept accepting that token.
- **Cause:** Gossip sends a map only to a node with a lower revision, and the drill's is the higher one.
- **Fix:** A voter of shard 0 answers a map that it ignores with its own, and the node merges its revocations as it does those of any older map.
- **Cost:** Up to two maps per second and peer, while the split lasts.
- **Test:** `a_node_with_an_ignored_map_receives_a_live_revocation_that_it_has_missed`. Without the fix it fails with `node 3 has missed the live revocation`.
