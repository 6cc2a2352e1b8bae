# TS1. The resumed original of a moved node voted, and a confirmed payment was lost

Found by a model tester of the recovery fixes, on real nodes.

**Symptom.** A voter's machine was paused, and a copy of its volume took over its address. The copy and a second voter confirmed a payment of 900 while
the third was down, and then both stopped. The address returned to the original, which resumed and formed a majority with the third voter. The shard served
the old balance of 1,000 and paid it again. It stopped with `conflicting commits` when the second voter returned. No disk was lost.

| Variant | Cause |
|---|---|
| The original only resumes, after a copy of its files | A node queried its witnesses only at its start. They recorded its incarnation as [replaced](N1-original-of-moved-state-trusted.md), but still accepted its votes |
| The same after a disk image, which keeps the incarnation | The witnesses had a higher boot epoch, and compared it only at a start too |
| The original is restarted after it has resumed | With `109e041`, one witness's answer gave it a new disk incarnation. That change was [undone](clone-marks-original-as-replaced.md) |

**Fix.** Each packet for a replica ends with the sender's watermark, and a witness drops those messages if another process has taken over from the sender.
A drill's clones leave similar records against intact nodes, so only evidence that a drill cannot produce counts:

| The other process ran on | Evidence | The original, once it is told |
|---|---|---|
| Copied files | The copy has resumed a replica by a comparison with an intact majority, which is its only way to the original's replica id. It reports the copied incarnation as *superseded*. A drill's copies have no such majority, and need a recovery | Every replica is lost and rebuilt, as at a restart |
| An image | A higher boot epoch. A running witness leaves it out if it came without a query, since a clone has asked the witness's clone | Is ignored until each shard has committed without it, or has found its replica short of entries. It then draws a new incarnation |

No stored layout or message type changes. A superseded incarnation is a watermark with the highest epoch and position. The sender's watermark and the
notice are `WatermarkReply` messages with reserved nonces, which earlier nodes ignore.

| Option | Verdict |
|---|---|
| Ignore every replaced incarnation | The nodes that a drill has reached would ignore each other |
| Make the replicas suspect at any notice | Two suspect replicas wait for the operator, and one waits for a third voter that is down. After a drill both serve today |
| Take the sender's incarnation from its last report | The original's vote can arrive before its first report |
| Mark an incarnation when a Raft message of its copy arrives | Two followers exchange none |
| Supersede every incarnation from which the copy descends | A move that is rehearsed within a drill would supersede the live node |
| Make the notice of an image final too | The image of a witness brings a drill's boot epochs with it, and would take every vote at once |

**How the fix could do harm.**

| Harm | What prevents it |
|---|---|
| A drill stops a healthy cluster | Its records are not superseded ones, and its boot epochs come without a query. Tested with all nodes up, and with a voter down |
| A new incarnation hides a stale log, as in `109e041` | It needs a commit in every shard, between two messages of one leader that both follow the notice. A witness that ignores the node is no part of such a majority with it |
| A restart or an upgrade costs a vote | The record that a process meets is at most its own. Two versions were run side by side, with a move at each step |
| A crash during the notice restores the votes | The lost state reaches the WAL before the new incarnation reaches the node file, and the old incarnation fails the check at the start |

**Cost.** One watermark in each packet for a replica, and one more report per witness and tick for each superseded incarnation, of at most eight. The resumed original of
copied files is rebuilt even if its log was complete. That of an image is ignored in all its shards while one of them has no leader, until it is restarted.
`recover-shard` then counts it as a voter, refuses, and says to stop its node.

**What remains.** The third voter must have stored the record, or another witness must reach the original first. That is the limit of any
[rollback without a witness](../../docs/promises.md#limits). Two resumed originals of one shard form a majority until a witness tells them, which stops them only if
the copies were of files. A copy makes no superseded record if it lacks its node file, runs an earlier version, or was copied from a copy that never took part.

**Tests.** In the simulator, `the_resumed_original_of_a_moved_node_does_not_vote`, `the_resumed_original_of_a_disk_image_does_not_vote` and
`the_resumed_original_of_a_moved_node_is_not_trusted_after_a_restart`. A simulated node has one process, so they run the copy in a second cluster
with the same seed, and take the other nodes' disks from it. The random faults do not cover this case. `a_vote_counts_unless_a_copy_has_taken_over_the_voter` checks
each kind of record against a vote that precedes any notice. On real nodes, `af9cd2a` loses the payment after a copy and after an image. With the fix the shard waits for the second voter, and then has the payment.
