# The late refusal of a drill's map made a revoked token valid again

- **Found by:** a model tester of the recovery fixes. It is a regression from [the refusal of a clone's map](clone-map-adopted.md).
- **Showed as:** A node restored a revocation after a real recovery of shard 0. A drill's map was later adopted while a voter was down, and refused when it returned. The token then paid.
- **Cause:** A merged change existed only in the nodes' maps, and the successor of a refused map is the last committed one.
- **Fix:** Once a second, the leader of shard 0 commits whatever its node has merged into the committed map.
- **Options:** Merging revocations from a refused map would let a drill revoke live tokens.
- **Cost:** One more map version after such a merge.
- **What remains:** A late refusal also unsets an archive that the drill had set, although live segments may have moved there. `status` reports that. A second tester showed that a revocation is still dropped if its only witness returns between the adoption and the refusal, since nothing is committed under a drill's map.
- **Test:** `a_merged_change_survives_the_late_refusal_of_a_drills_map`, with the first archive as the merged change. What remains follows from `known_issue_the_map_of_a_drill_is_adopted_if_a_replica_of_its_shard_is_down_since`.
