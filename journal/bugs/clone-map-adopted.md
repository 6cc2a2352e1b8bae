# Live nodes refused a clone, but took its cluster map

Found by a model tester of the operator's procedures, on real nodes.

**Symptom.** A drill on copies of all nodes created an admin token, revoked a token and set an archive. One clone then ran in its original's position, and was refused.
If it had no replica of shard 0, the live cluster adopted its whole map, and the drill's token could pay. Otherwise the cluster kept the revocation and the archive.

**Cause.** Only a replica's report could get an epoch refused, so a clone without shard 0 never had its map refused or superseded. A node without that shard had no check at all.
And a node that replaced a refused map merged its permanent changes into the successor.

**Fix.**

- A replica of shard 0 refuses the epoch of a map, or of a report's map version, if the shard worked through that time, every voter has followed since, and a clone was refused later.
- While shard 0 answers its reports, a node waits up to 10 s before it adopts the map of a recovery that it has not heard of.
- Nothing is merged from a refused or superseded map. A leader that holds one supersedes it with the last committed map.

| Option | Verdict |
|---|---|
| Ignore maps from a refused node | The map can precede the refusal, and any node passes it on |
| Refuse every epoch that no voter can have started | Would rewind a real recovery from a replica that missed its removal |
| Wait without a timeout until shard 0 reaches the map's epoch | With a clock that is behind, the map's epoch can exceed the term's for good |

**Cost.** After a real recovery, a node that misses the leader's announcement, or whose map's epoch exceeds the term's, can get the map 10 s late. No message or file has a new layout.

**A voter of shard 0 is down.** That voter may have been recovered, for all that the others know, so the first fix let the map through after 10 s. Now a node whose own replica is refused
sends that replica's report to the nodes of shard 0. They refuse the epoch of a map that such a node shows them, if the shard worked through that time. A real recovery is refused in this way
only if it ran beside a working majority that has not heard of it, and a clone carries its map.

| Option | Verdict |
|---|---|
| Drop the condition on the voters, given any refused clone | An unrelated clone would get a real recovery beside the majority refused |
| A working majority never adopts a later epoch's map | The clone keeps that map and misses all later ones, and any shard that it leads spreads it |
| A working majority supersedes every such map | Two former replicas that return after a real recovery could replace the real map with their old one |

**Why `has_missed_no_voter` did not hold the map back.** It guards only gossip. A node without shard 0 adopted the map, and committed it to the log of a shard that it led, because the tokens
differed. That shard's followers adopt what they apply. With the wait and the refusal disabled, the simulator shows replicas of shard 0 adopting the map from such logs while the check is true.
A committed map cannot be declined, since the shard's next leader authorizes by it. So the other nodes must wait, and shard 0 must supersede the map.

**What remains.** A clone still spreads its map if none of its shards is refused: nothing tells it from a node that has heard of a real recovery. A node that has just started holds the
map until it is superseded. A drill's map of an earlier epoch than the live one looks like a lost map, and is merged.

**Tests.** In the simulator: `the_map_of_a_drill_is_ignored_whichever_node_the_clone_replaces`, `the_map_of_a_drill_is_ignored_after_a_replica_of_its_shard_was_rebuilt` and
`the_map_of_a_drill_is_ignored_although_a_replica_of_its_shard_is_down_since`. Expected to fail: `known_issue_the_map_of_a_drill_is_adopted_if_the_clone_has_no_replica`.
