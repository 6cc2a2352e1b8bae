# TS1. The resumed original of a moved node voted, and a confirmed payment was lost

Found by a model tester of the recovery fixes, on real nodes.

**Symptom.** A voter's machine was paused, and a copy of its volume took over its address. The copy and a second voter confirmed a payment of 900 while
the third was down, and then both stopped. The address returned to the original, which resumed and formed a majority with the third voter. The shard served
the old balance of 1,000 and paid it again. It stopped with `conflicting commits` when the second voter returned. No disk was lost.

| Variant | Cause |
|---|---|
| The original only resumes, after a copy of its files | A node queried its witnesses only at its start. They recorded its incarnation as [replaced](N1-original-of-moved-state-trusted.md), but still accepted its votes |
| The same after a disk image, which keeps the incarnation | The witnesses had a higher boot epoch, and compared it only at a start too |
| The original reports between its image's query and first report | That report cancelled the query, so the image passed for a drill's. On real nodes the payment was lost without the 5 s below, and is not with them |
| The original is restarted after it has resumed | With `109e041`, one witness's answer gave it a new disk incarnation. That change was [undone](clone-marks-original-as-replaced.md) |

**Fix.** Each packet for a replica ends with the sender's watermark. A witness drops those messages, and tells the sender, if another process may have
taken over from it:

| The other process ran on | Evidence |
|---|---|
| Copied files | The copy has resumed a replica by a comparison with an intact majority, which is its only way to the original's replica id. It reports the copied incarnation as *superseded* |
| An image | A higher boot epoch, unless it rose between two reports without a query. Every start in the cluster queries first, so that is a drill's. Only a report 5 s or more after a query cancels it |
| The original, after a move back | It supersedes the others when it draws its new incarnation ([UW1](UW1-resumed-image-votes-after-move-back.md)) |

A drill on disk images can still leave these records against intact nodes, so none of them is final.
A replica of the told node is confirmed by a new commit of its shard. Without a leader it becomes suspect, and compares its log with those of all other
voters, however many of them are suspect too. The node then draws a new incarnation, which every witness admits.

No stored layout or message type changes. A superseded incarnation is a watermark with the highest epoch and position. The sender's watermark and the
notice are `WatermarkReply` messages with reserved nonces, which earlier nodes ignore.

| Option | Verdict |
|---|---|
| Ignore every replaced incarnation | After a drill on copied files, two voters would wait for a third that is down |
| Make the replicas suspect at any notice, even with a leader | The same after any drill |
| Take the sender's incarnation from its last report | The original's vote can arrive before its first report |
| Mark an incarnation when a Raft message of its copy arrives | Two followers exchange none |
| Supersede every incarnation from which the copy descends | A move that is rehearsed within a drill on copied files would supersede the live node |
| A superseded node loses its replicas (`ae1edab`) | Undone: [UW3](UW3-move-in-image-drill-supersedes-live-nodes.md) |
| A boot epoch counts only if some query of that node preceded it (`ae1edab`) | Undone, since it erred both ways: [UW4](UW4-stray-query-stops-live-nodes.md), [UW5](UW5-rebuilt-witness-takes-image-for-clone.md) |
| Every higher boot epoch counts, except against a process whose reports never stopped | Tried on real nodes. Clones displace the live connections, so a plain drill on images stopped a shard that had a voter down, for good |

**How the fix could do harm.**

| Harm | What prevents it |
|---|---|
| A drill stops a healthy cluster | Replicas with a leader keep serving, also with a voter down, and suspect ones resume once all voters are up. One case remains, below |
| A new incarnation hides a stale log, as in `109e041` | In every shard it needs a suspect replica, or a commit between two messages of one leader that both follow the notice |
| A query that outlasts the original's reports makes a drill's image count as real | Only within 5 s of a stray query, or of a node's first contact with that witness. The voters then compare their logs, which loses nothing but [needs all of them](VW3-stray-query-stops-two-live-voters.md) |
| A restart or an upgrade costs a vote | The record that a process meets is at most its own |
| A crash during the notice restores the votes | The suspect state reaches the WAL before the new incarnation reaches the node file, and the old incarnation fails the check at the start |

**Cost.** One watermark in each packet for a replica, and one more report per witness and tick for each superseded incarnation, of at most eight.
A resumed original without a leader waits for all other voters. If one of them has lost its disk, [only `recover-shard` is left](UX2-resumed-original-and-lost-voter.md), where `af9cd2a` could keep serving.
A drill on disk images still leaves such records if it moved files, or if a witness restarts after the contact or is itself a clone. If a shard then has a voter
down, and the other two have no leader or ignore each other, they wait for that voter. If it is [taken for rolled back](clone-marks-original-as-replaced.md), only
`recover-shard` is left. `af9cd2a` kept serving there until a restart. The two see what they see after a real move, where serving loses a payment.

**What remains.**

- The third voter must have stored the record, or another witness must reach the original first. That is the limit of any
  [rollback without a witness](../../docs/guarantees.md#limits). A told original keeps voting while it has a leader.
- An image still passes for a drill's if its first report takes over 5 s from its query, and the original reports between those 5 s and that report. No timeout
  can exclude that: the witness sees the same after a drill's stray query ([UW4](UW4-stray-query-stops-live-nodes.md)), and only a change of the protocol could tie a report to its query.
- An image that [never writes its node file](VW2-image-without-inodes-passes-for-drill.md) leaves no record.
- Two resumed originals of one shard serve without what only their copies held, as do one original and an old copy of another voter.
  Their records equal those of UW3. A final record stopped them, but also the intact cluster of that drill.
- A copy makes no superseded record if it lacks its node file, runs an earlier version, or was copied from a copy that never took part.

**Tests.** In the simulator, `the_resumed_original_of_a_moved_node_does_not_vote`, `the_resumed_original_of_a_disk_image_does_not_vote` and
`the_resumed_original_of_a_moved_node_is_not_trusted_after_a_restart`. A simulated node has one process, so they run the copy in a second cluster
with the same seed, and take the other nodes' disks from it. The random faults do not cover this case. `a_vote_counts_unless_a_copy_has_taken_over_the_voter` checks
each kind of record against a vote that precedes any notice. Its case `an image, with a report of the original after its query`, and
`a_vote_counts_after_a_drills_report_if_the_voters_last_query_has_ended`, fail without the 5 s: the vote is counted. On real nodes, `af9cd2a` loses the payment after a copy and after an image. With the fix the shard waits for the second voter, and then has the payment.
Expected to fail: `known_issue_an_image_passes_for_a_drills_if_the_original_reports_long_after_its_query`, `known_issue_two_resumed_originals_serve_without_the_commits_of_their_copies` and
`known_issue_two_voters_wait_for_the_third_if_an_image_drill_reaches_them_without_a_leader`.
