# UM2: A majority ignores the revocation of a recovery whose node is lost (open)

- **Found by:** a model tester of the [fix of a split map](drill-map-splits-cluster.md), on real nodes.
- **Showed as:** `recover-shard` ran on a voter of shard 0 beside a working majority, and a token was revoked there. Only a drained node heard of it. The recovered node was erased or removed,
  and the partition healed. The voters accepted the token. With `a9d7ddf`, the drained node accepted it again too.
- **Cause:** To the voters, that map equals a drill's from a clone without replicas, so `admit_map` ignores it. `a9d7ddf` also refused it once the remaining members had reported,
  and nothing is merged from a refused map.
- **Fix:** Only of the regression: `a9d7ddf` is undone, so the drained node keeps the revocation, on a second map. The voters still accept the token.
- **Options:** Adopting the map after a timeout was tried, and caused [UM1](UM1-added-leader-adopts-drill-map.md). Merging only its revocations was tried too; see below.
- **Test:** `known_issue_a_majority_ignores_the_revocation_of_a_recovery_whose_node_is_lost`. It first requires that the node which had the revocation keeps it.

## The merge that was undone

In `cc365a7`, a voter that ignored a map merged its revocations after 10 s without a refusal, unless the replicas' periods proved a drill. On real nodes every node then answered 401, in 6 of 6 runs.
It still missed a recovery on a node that its map had already unassigned, if the voters had all restarted, and one that the refusal of an unrelated clone covered.

A model tester found two regressions on real nodes. Both were permanent, and neither needed a recovery beside a working majority:

| Id | Regression |
|---|---|
| [VM1](VM1-merge-leaves-no-admin-token.md) | The merge could leave the live cluster without any admin token |
| [VM2](VM2-drill-ends-live-tokens.md) | A drill that had replaced a voter passed for a real recovery, ended live tokens, and could install its admin token |

VM1 looked easy to fix. But the voters cannot tell every drill from such a recovery, so any merge lets some drills change live tokens for good. The merge also needed the simulator's check of the maps to accept a drill's revocations on the voters, which it rejects again.

| Other option | Why not |
|---|---|
| Refuse the map, and merge its revocations | The refusal would end a real recovery whose node is only silent |
| Merge the revocations of every map that is not refused | Even a proven drill would end live tokens |
| Only the leader merges, by a commit | It has the same regressions, and a leader that the recovered map does not list never receives that map |

The [opposite direction](ignored-map-misses-live-revocation.md) is fixed.
