# The clone of a moved replica stopped the live shard

Found by the simulator, on seed 2890.

**Symptom.** A node is copied, its replica is moved to another node, and the copy is then recovered in a drill. When the copy reached the live network, the shard
stopped until an operator chose a history. If it had confirmed nothing since the drill, it was rewound to the copy.

**Cause.** [The proof of a clone](N68-recovered-clone-fences-live-cluster.md) needed the original to have followed a leader before and after the drill. A replica that
was removed before the drill has not.

**Fix.** A replica that its node has discarded cannot be recovered there. So the node goes on extending that replica's period, and sends it to the shard's nodes.

The test then showed a second bug: a refused clone stayed on a node that the shard had left, and the cluster never became healthy. It waited for a leader of a later
epoch than its own. Now the live leader removes it, and its history is retained first.

| Option | Verdict |
|---|---|
| Refuse an epoch whose voter was removed | A real recovery from a replica that missed its removal would be refused too, and its history rewound |
| Refuse it once the node has reported the deletion | The same, for a real recovery from that node's restored files |
| Store the period in the node file | Would cover a restart, but neither a wiped node nor a removed one, and changes the stored layout. Not built. |

**Cost.** Until it restarts, a node sends one small message per second to each node of each shard that has left it. No message or file has a new layout.

**What remains.** The period ends with the process that discarded the replica, and covers only the last such replica of a shard.

**Tests.** In the simulator: `a_clone_of_a_replica_that_was_moved_before_the_drill_is_refused`, `a_refused_clone_leaves_a_node_that_its_shard_has_left_since_the_drill` and
`a_recovery_from_a_replica_that_missed_its_removal_is_not_taken_for_a_clone`. Expected to fail: `known_issue_a_clone_of_a_moved_replica_is_not_refused_after_its_node_has_restarted`.
