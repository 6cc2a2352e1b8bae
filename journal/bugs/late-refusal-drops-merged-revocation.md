# The late refusal of a drill's map made a revoked token valid again

- **Found by:** a model tester of the recovery fixes. It is a regression from [the refusal of a clone's map](clone-map-adopted.md).
- **Showed as:** A node restored a revocation after a real recovery of shard 0. A drill's map was later adopted while a voter was down, and refused when it returned. The token then paid.
- **Cause:** A merged change existed only in the nodes' maps, and the successor of a refused map is the last committed one.
- **Fix:** Once a second, the leader of shard 0 commits whatever its node has merged into the committed map.
- **The first fix was incomplete.** A second tester showed that a revocation was still dropped if its only witness returned between the adoption and the refusal, since a merged change is not committed under a drill's map ([other changes are](late-refusal-keeps-drill-tokens.md)). Each node now keeps the permanent changes from before its map's epoch in memory, and merges them into the successor of a refused map. A voter that is down also [no longer delays the refusal](clone-map-adopted.md).
- **Options:** Merging revocations from a refused map would let a drill revoke live tokens.
- **Cost:** One more map version after such a merge, and one more map in memory after a recovery of shard 0.
- **What remains:** A late refusal now takes a clone that is not recognized, and then another that is. It unsets an archive that the drill had set, although live segments may have moved there; `status` reports that. It drops a merged revocation if every witness has restarted since the adoption.
- **Test:** `a_merged_change_survives_the_late_refusal_of_a_drills_map`, with the first archive as the merged change. `known_issue_a_late_refusal_drops_the_archive_that_a_drill_had_set` shows the first part of what remains,
  and `known_issue_a_late_refusal_drops_a_merged_revocation_after_every_node_has_restarted` the second.
