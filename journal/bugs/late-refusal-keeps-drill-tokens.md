# The late refusal of a drill's map kept the drill's tokens

Found by a model tester of the recovery fixes, on real nodes.

**Symptom.** The cluster [adopted a drill's map](clone-map-adopted.md), and refused it when a second clone arrived. The drill's admin token stayed valid and paid.

**Cause.** The successor of a refused map was the last committed one. If shard 0 had never committed a map, the leader used the refused map itself. If it had committed a
change since the adoption, that map descended from the drill's.

**Fix.** Without a committed map, the successor is the initial one. Before its first change to an adopted map, the leader commits that map unchanged, so each replica
knows the maps before and after the adoption. The successor reverts the token changes between those two, and keeps all later ones.

| Option | Verdict |
|---|---|
| Return to the map from before the adoption | Reverts the revocations, added nodes and moves that were confirmed since |
| Drop every token that the earlier map lacks | Drops live tokens too, and keeps the drill's revocations |
| Refuse changes to an adopted map | No token could be revoked, perhaps for good |
| Store both maps in the snapshot | Would close the gap below, but needs a new stored format. Not tried. |

**Cost.** One more log entry per adoption, and two more maps in memory.

**What remains.** After a change, the drill's nodes, placement and archive stay. Its tokens stay too if the leader has loaded a snapshot from after that change, if no admin token would
remain, or if they came with a later map of the same drill. A token that was created with the drill's token stays. If an earlier version committed the first change, that change counts as the drill's.

**Tests.** In the simulator: `a_late_refusal_drops_the_drills_token_from_a_map_that_had_never_changed` and `a_late_refusal_reverts_the_drills_token_changes_and_keeps_later_ones`.
Expected to fail: `known_issue_a_late_refusal_keeps_the_drills_token_after_a_map_change_and_a_rebuild`.
