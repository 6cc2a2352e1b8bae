# Clones made the live nodes lose their votes at the next restart (TR1, TR4)

Found by a model tester of the recovery fixes, on real nodes.

**Symptom.** The running nodes of a drill reached the live nodes for 10 s. The cluster stayed `healthy`, but at its next plain restart every node logged
`DiskRollback`, and only `recover-shard --accept-data-loss` was left. The same followed when the clone of a node without replicas ran in its original's position,
and after a drill on disk images.

**Cause.** An active copy [reports its original's disk incarnation as replaced](N1-original-of-moved-state-trusted.md), and a witness stores that for good. In the first
case the live witnesses received those reports. In the second, the clone brought its records from the drill and was never refused. The original asked only when it started.

**Fix.** A witness tells a running node of a record above its report. The node keeps serving, and draws a new incarnation once each of its shards has
committed after that notice. No record is lowered, so every earlier image of the disk is still rejected. The original of a real move gets a
[stronger record](TS1-resumed-original-votes.md), and the other voters ignore it, so it commits nothing with them. That file also lists how the fix could do harm.

| Option | Verdict |
|---|---|
| Draw the new incarnation at the first notice (`109e041`) | Undone, since it lost a confirmed payment: the resumed original of a moved node reached one witness, and was then trusted after a restart |
| A report of a replaced incarnation clears the record | A delayed packet, or a rolled-back node that cannot write its node file, would erase the evidence of a real rollback |
| Ignore or undo the reports of a refused clone | They precede the refusal, and a clone without replicas is never refused |
| A clone without replicas forgets its watermarks when its map is refused | Its map may never be refused |

**Cost.** Suppose that all three replicas of a shard were paused, their copies were recovered, and the originals then resume and commit without hearing of that recovery.
A restart used to stop them, and no longer does, since they equal the originals of a drill.

**What remains.** A node that starts before it has drawn the new incarnation is still taken for rolled back. That concerns a node that was down during the
contact, one that restarts within about a second and a block, and one with a shard that cannot commit. On two nodes, one such start stops every shard (UO7). To a starting node, the record equals that of a real move whose copies were recovered.

**Tests.** In the simulator, `running_clones_cost_their_originals_no_vote`, `a_clone_without_replicas_costs_the_running_nodes_no_vote`,
`two_voters_keep_serving_after_running_clones_have_reached_them` and `a_rollback_is_detected_after_running_clones_have_reached_the_cluster`.
Expected to fail: `known_issue_a_clone_takes_the_votes_of_nodes_that_were_down_when_it_arrived`.
