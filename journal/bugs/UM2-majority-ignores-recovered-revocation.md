# UM2: A majority ignores the revocation of a recovery whose node is lost (open)

- **Found by:** a model tester of the [fix of a split map](drill-map-splits-cluster.md), on real nodes.
- **Showed as:** `recover-shard` ran on a voter of shard 0 beside a working majority, and a token was revoked there. Only a drained node heard of it. The recovered node was erased or removed,
  and the partition healed. The voters accepted the token. With `a9d7ddf`, the drained node accepted it again too.
- **Cause:** To the voters, that map equals a drill's from a clone without replicas, so `admit_map` ignores it. `a9d7ddf` also refused it once the remaining members had reported,
  and nothing is merged from a refused map.
- **Fix:** Only of the regression: `a9d7ddf` is undone, so the drained node keeps the revocation, on a second map. The voters still accept the token.
- **Options:** Adopting the map after a timeout was tried, and caused [UM1](UM1-added-leader-adopts-drill-map.md). Merging only its revocations would let a drill end live tokens.
- **Test:** `known_issue_a_majority_ignores_the_revocation_of_a_recovery_whose_node_is_lost`. It first requires that the node which had the revocation keeps it.
