# A drill's map splits the cluster between two maps (open)

- **Found by:** the simulator, when a test of the [late refusal](late-refusal-drops-merged-revocation.md) began to wait for its merge. It was not run on real nodes.
- **Showed as:** A clone without replicas brought a drill's map to 7 nodes. A voter of shard 0 was down during the drill, and returned 0 to 15 s after the clone. The three voters kept the live map, and the other four nodes took the drill's, with its admin token.
  The cluster was `healthy`. A token that was created 60 s later had not reached those four after another 60 s. If the voter returned after 18 s or more, all nodes [adopted the map](clone-map-adopted.md).
- **Cause:** In `admit_map`, a voter ignores an epoch that no voter can have started. It announces a refusal only if a clone was refused too (`is_drill_epoch`). The other nodes wait 10 s for that refusal, and then adopt the map. Its version exceeds that of every later live map.
- **Fix:** None was tried.
- **Options:** A refusal without a recognized clone would also refuse a real recovery from a replica that missed its removal.
- **Test:** `known_issue_only_the_nodes_outside_the_map_shard_adopt_a_drills_map_if_its_voters_all_run`.
