# UM1: The voters adopted a drill's map if their leader was added after the copy

- **Found by:** a model tester of the [fix of a split map](drill-map-splits-cluster.md), on real nodes. No release had it.
- **Showed as:** With every node up, a clone without replicas gave all nodes the drill's map within 23 s. The drill's admin token paid, and a live token got 401.
  A shard that had moved to added nodes lost all its replicas from the map, and answered 503.
- **Cause:** The clone's map did not list the leader of shard 0, so the clone sent it no report. The leader's refusal waited for that report, and the voters' new timeout adopted the map.
- **Fix:** `a9d7ddf` is undone, so the voters have no such timeout.
- **Cost:** The split is back: the other nodes still adopt the map.
- **Test:** `the_voters_ignore_the_map_of_a_drill_although_their_leader_was_added_after_the_copy`.
