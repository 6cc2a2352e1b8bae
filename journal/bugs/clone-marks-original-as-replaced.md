# Clones made the live nodes lose their votes at the next restart (TR1, TR4; open)

Found by a model tester of the recovery fixes, on real nodes.

**Symptom.** The running nodes of a drill reached the live nodes for 10 s. The cluster stayed `healthy`, but at its next plain restart every node logged
`DiskRollback`, and only `recover-shard --accept-data-loss` was left. The same followed when the clone of a node without replicas ran in its original's position.

**Cause.** An active copy [reports its original's disk incarnation as replaced](N1-original-of-moved-state-trusted.md), and a witness stores that for good. In the first
case the live witnesses received those reports. In the second, the clone brought its records from the drill and was never refused. The original asks only when it starts.

**The fix that was undone.** In `109e041`, a witness answers each report of a replaced incarnation with `WatermarkPersisted` for the highest epoch. If that witness found no rollback at this process's start,
the node draws a new incarnation. No record is lowered, so every earlier image of the disk is still rejected.

| Option | Verdict |
|---|---|
| A report of a replaced incarnation clears the record | A delayed packet, or a rolled-back node that cannot write its node file, would erase the evidence of a real rollback |
| Ignore or undo the reports of a refused clone | They precede the refusal, and a clone without replicas is never refused |
| A clone without replicas forgets its watermarks when its map is refused | Its map may never be refused |

**Why it was undone.** A second tester lost a confirmed payment with it ([TS1](TS1-resumed-original-votes.md)). The paused original of a moved node resumed, reached one witness and drew a new incarnation.
It was then trusted after a restart, although its copy had voted meanwhile. A running node cannot tell whether it or its copy is the clone, and a stopped shard is better than a lost payment.
A fix would have to treat the original's replicas as suspect until a leader confirms them. That was not tried.
Its test `a_rollback_is_detected_after_running_clones_have_reached_the_cluster` needed the originals to keep their votes, and was removed with it.

**Tests.** In the simulator, expected to fail: `known_issue_running_clones_take_the_votes_of_their_originals`, `known_issue_a_clone_without_replicas_takes_the_votes_of_running_nodes` and
`known_issue_a_clone_takes_the_votes_of_nodes_that_were_down_when_it_arrived`.
