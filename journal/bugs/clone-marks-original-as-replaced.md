# Clones made the live nodes lose their votes at the next restart

Found by a model tester of the recovery fixes, on real nodes.

**Symptom.** The running nodes of a drill reached the live nodes for 10 s. The cluster stayed `healthy`, but at its next plain restart every node logged
`DiskRollback`, and only `recover-shard --accept-data-loss` was left. The same followed when the clone of a node without replicas ran in its original's position.

**Cause.** An active copy [reports its original's disk incarnation as replaced](N1-original-of-moved-state-trusted.md), and a witness stores that for good. In the first
case the live witnesses received those reports. In the second, the clone brought its records from the drill and was never refused. The original asks only when it starts.

**Fix.** A witness answers each report of a replaced incarnation with `WatermarkPersisted` for the highest epoch. If that witness found no rollback at this process's start,
the node draws a new incarnation. No record is lowered, so every earlier image of the disk is still rejected.

| Option | Verdict |
|---|---|
| A report of a replaced incarnation clears the record | A delayed packet, or a rolled-back node that cannot write its node file, would erase the evidence of a real rollback |
| Ignore or undo the reports of a refused clone | They precede the refusal, and a clone without replicas is never refused |
| A clone without replicas forgets its watermarks when its map is refused | Its map may never be refused |

**Cost.** One write of the node file, and one of the eight entries for replaced incarnations. No message or file has a new layout, and an earlier version ignores the answer.
An original that kept running while its copy served in the live cluster is no longer rebuilt at its next start. It already voted until then.

**What remains.** A node that starts before it has had that answer is rebuilt. To that node and its witness, this equals a return to the original of moved files, which must be rejected.

**Tests.** In the simulator: `running_clones_cost_their_originals_no_vote`, `a_clone_without_replicas_costs_the_running_nodes_no_vote` and
`a_rollback_is_detected_after_running_clones_have_reached_the_cluster`. Expected to fail: `known_issue_a_clone_takes_the_votes_of_nodes_that_were_down_when_it_arrived`.
