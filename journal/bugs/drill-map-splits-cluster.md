# A drill's map splits the cluster between two maps (open)

- **Found by:** the simulator, when a test of the [late refusal](late-refusal-drops-merged-revocation.md) began to wait for its merge. A model then repeated it on real nodes, where no voter had to be down.
- **Showed as:** A clone without replicas brought a drill's map to 7 nodes. A voter of shard 0 was down during the drill, and returned 0 to 15 s after the clone. The three voters kept the live map, and the other four nodes took the drill's, with its admin token.
  The cluster was `healthy`. A token that was created 60 s later had not reached those four after another 60 s. If the voter returned after 18 s or more, all nodes [adopted the map](clone-map-adopted.md).
- **Cause:** In `admit_map`, a voter ignores an epoch that no voter can have started. It announces a refusal only if a clone was refused too (`is_drill_epoch`). The other nodes wait 10 s for that refusal, and then adopt the map. Its version exceeds that of every later live map.
- **Fix:** None. One was tried and undone.
- **Test:** `known_issue_only_the_nodes_outside_the_map_shard_adopt_a_drills_map_if_its_voters_all_run`.
- **Further consequences, and the operator's remedy:** [VO2](VO2-split-map-hides-drill-token.md).

## The attempt

`a9d7ddf` had two parts, and a model tester found a regression in each:

| Part | Regression |
|---|---|
| The voters adopt the map after the same 10 s as the other nodes | [UM1](UM1-added-leader-adopts-drill-map.md): with every node up, a drill's map replaced the live one and stopped a shard |
| The leader refuses an epoch that no voter can have started, once every member has reported | [UM2](UM2-majority-ignores-recovered-revocation.md): it refused a real recovery, and a node dropped that recovery's revocation |

Both were undone, since a split leaves the voters on the live map and the shards serving.

| Option | Verdict |
|---|---|
| Keep only the refusal, and merge a refused map's revocations unless a clone was recognized | A drill's revocations would then end live tokens. It is a new rule, and no time remained for an independent test. Not tried. |
| Refuse every epoch that no voter can have started | Would end a real recovery from a replica that missed its removal |
| The committed map of a working shard 0 always wins | Would drop the revocations of such a recovery, or those that two returning former replicas have missed |
| The other nodes wait without a timeout | The clone and every node that has just started keep the map, and their shards commit it |
