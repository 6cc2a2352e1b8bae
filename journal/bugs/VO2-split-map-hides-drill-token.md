# VO2. In a split between two maps, a drill's token pays and cannot be revoked (open)

- **Found by:** a model tester of drills, on real nodes. It is a consequence of the [open split](drill-map-splits-cluster.md), and as old.
- **Showed as:** 7 nodes, 2 shards, every node up, and the drill's clone of the node without replicas in its original's position. The drill's admin token paid on shard 1. `token list` omitted it,
  `token revoke` exited with 1, and `status` was `healthy`, so the documented check of the tokens found nothing.
  If shard 1 had moved to nodes that were added after the copy, `status` listed 7 of 10 nodes and advised `bursa restore`, while both shards paid.
- **Cause:** Only the nodes outside shard 0 adopt the drill's map. Token commands read shard 0's map. `status` shows the one with the highest version, and does not compare versions.
- **Fix:** None. The split's one fix [was undone](drill-map-splits-cluster.md#the-attempt), and no other was tried for this bug. [The documentation](../one-map.md#details-as-of-6731f75a) gives the symptoms, the check and a remedy.
- **Test:** `known_issue_a_drills_token_is_valid_outside_the_map_shard_which_cannot_revoke_it`.
  `known_issue_a_cluster_that_is_split_between_two_maps_is_healthy` and `known_issue_a_drills_map_hides_a_shard_that_has_moved_to_added_nodes` cover the verdict and the survey
  from which `status` takes its advice. No test covers the remedy.

## Remedies, on real nodes

Each run credited 40 payments during the split. None was missing afterwards, and the audit passed.

| Remedy | Result |
|---|---|
| Restart the nodes one by one | The split stays (2 of 2) |
| Restart all nodes at once | All adopt the drill's map. Its token pays on both shards, and a later live token gets 401 (2 of 2). |
| Stop the other nodes, copy the voters' files in place, and run `resume-shard 0` | All nodes have the live map, under a version of the new recovery epoch. The drill's token gets 401, and the live tokens pay (3 of 3, and 3 of 3 with the added nodes). |
| The same, after a drill that revoked a live token | That token is then revoked on every node (2 of 2) |

With 8 shards on 6 of the 7 nodes, every node adopted the drill's map, so there was no split (one run). The same steps then needed `resume-shard --all` for the other shards, and kept the drill's map.
