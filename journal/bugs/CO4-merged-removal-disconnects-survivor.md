# CO4. A merged removal disconnected the only replica of the recovered shard 0

- **Found by:** a model tester of the core. It is an unreleased regression from [the merging of map changes](recovery-reverts-map-changes.md).
- **Showed as:** A node was killed during its drain, and removed. Shard 0 was later recovered from it, and a node that knew of the removal returned before the empty nodes. In 3 of 4 runs shard 0 had no leader. In one, a second `recover-shard` found no state.
- **Cause:** The merge assumed that a node without assigned shards holds no replica. A replica stays a voter until its replacement is promoted, and a recovery can make it the only voter.
- **Options:** Exempting `Draining` nodes is not enough: an `Active` node is also unassigned while its last replica moves away. The map does not list voters, so no rule on the map alone is safe.
- **Fix:** Nodes no longer merge removals.
- **Cost:** As in 0.2.0, a recovery of shard 0 reverts every removal that its survivor missed. The recovery report and [the manual](../../docs/recovery.md#the-cluster-map) say to repeat `remove-node`.
- **Test:** `a_removed_node_stays_a_member_if_the_map_shard_is_recovered_from_it`, for both states. The test of the merged removal is now `known_issue_a_recovery_reverts_the_removal_of_an_unassigned_node`.
