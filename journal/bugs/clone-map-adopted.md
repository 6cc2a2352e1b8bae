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

**What remains.** A clone without shard 0 still spreads its map if none of its shards is refused, or a voter of shard 0 has been down since the drill. A node that has just started holds the
map until it is superseded. A drill's map of an earlier epoch than the live one looks like a lost map, and is merged. Before the fix, real replicas of shard 0 also adopted the map
within seconds despite `has_missed_no_voter`. Why is not known. The wait now applies to them too.

**Tests.** In the simulator: `the_map_of_a_drill_is_ignored_whichever_node_the_clone_replaces` and `the_map_of_a_drill_is_ignored_after_a_replica_of_its_shard_was_rebuilt`.
Expected to fail: `known_issue_the_map_of_a_drill_is_adopted_if_a_replica_of_its_shard_is_down_since`.
