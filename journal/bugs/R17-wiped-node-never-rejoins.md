# R17. A wiped node never rejoined

- **Found by:** a model tester, on real nodes of 0.2.0.
- **Showed as:** It stayed out once every peer in its `cluster.json` had been removed.
- **Cause:** It had no address of a current member, so none learned that its map was old.
- **Fix:** A member sends its map to a silent peer with a lower id. See [health.md](../health.md).
- **Cost:** One map per second and silent peer.
- **Test:** `a_wiped_node_rejoins_although_every_peer_of_its_first_map_was_removed`.
