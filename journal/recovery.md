# Recovering from lost, old and damaged disks

## Problem

Raft assumes that a replica remembers its votes and acknowledgements. One that does not can elect
a leader that lacks committed entries: commit on A and B, stop A, wipe B, and B and C elect C. The
library does not notice; at best it panics on the next heartbeat.

## A replica that is known to have lost state

It draws a new id, and the leader adds that as a learner and swaps it for the old voter in one
joint change. Clamping the commit index and keeping the id was rejected as unsafe.

The old files are kept until the first message to the new id arrives. A leader sends that only
after committing the learner, which proves that a majority without this replica has everything.
Deleting at once would be simpler, but `--recover` on the wrong node would then destroy a copy
that `recover-shard` might need.

## Noticing an old disk

| Evidence | Catches | Misses |
|---|---|---|
| A peer has persisted a higher (epoch, WAL position) | Any rollback that a reachable peer saw past | The last 0.5 s; peers that are down |
| The identity (inode, ctime) of a file that is written once | Copies and restores of files | Disk images |
| A heartbeat commits beyond the log's end | Whatever a living leader counted on | The rest |

Wrong guess: that comparing marks with *all* peers would clear a copied directory. Marks lag, so A
and B can commit an entry that no mark covers. The comparison must be of logs. A suspect replica
takes the best log among all other voters as a floor, votes only for candidates at or above it, and
blocks its vote in the highest term that it saw. Requiring its own log to reach the floor first
deadlocks when a whole cluster is copied after a crash, since only one replica would qualify.

Second wrong guess: one mark per peer. A node that is wiped while a peer is down starts again at
epoch 1; at its next restart that peer reports epoch 5, and healthy replicas are thrown away. Marks
now carry a random lineage, and only marks of one lineage are compared.

A peer gets no mark of this boot until it has answered this boot's query. An answer that arrives
after the timeout is then still valid evidence.

## Two of three lost

`recover-shard` keeps the survivor's id, because a crash between a new id's WAL record and its
snapshot would orphan the only copy. It jumps to the next multiple of 2^32 in terms. A replica
that returns from an older generation sees that, and rebuilds instead of merging a diverged log.

## Details as of `6731f75a`

### Faults

| Fault | What happens |
|---|---|
| A process dies | Its connections close, and its shards elect new leaders at once. |
| A node is paused or cut off, or loses power silently | Its shards elect new leaders after 0.25 s, or after up to 1.1 s if the other nodes are starved too. A cut-off leader answers nothing but `unknown`. |
| Every process restarts | Each shard resumes with any two of its replicas. |
| A node reboots | Its replicas vote once both other voters have verified them. If one of those is down, their shards wait until it starts, even empty, or is declared lost. So does a first start, and one after an upgrade from 0.3.0 or earlier. |
| Every node loses power | Each shard resumes once its three nodes are back, of which one may be empty, and the other shards have confirmed it. It waits at most 5 s for a shard that is down. |
| A node's disk, links or CPU are much slower than its peers' | It hands its leaderships over after about 1.5 s, and fails `/readyz`. |
| A leader applies nothing although its heartbeats arrive, as when large packets are lost or it cannot create files | After 5 s it steps down, if the other two replicas are fit, apart from a snapshot download. Its node gets no leadership for 30 s, and for twice as long after each repeat, up to 10 minutes. If they are not fit, `status` is `unavailable`. |
| Links are saturated | Shards commit slowly. A leader stays while a follower receives 16 KiB from its node every 5 s, unless it applies nothing for 60 s. It also stays if only its own outbound link is slow. Load balancing then moves no further leader to its node, while that node's commits are slow. A node that has sent nothing large has no slow commits, so it can still get one. |
| Only the link into one node is saturated, or loses large packets | Receipts to its leaders wait, and can exceed the delay bound. It hands its leaderships over after about 2.5 s, and gets none until entries are prompt again. |
| Every disk is slow | Shards commit slowly but do not stop. Elections allow for appends of up to 15 s, though a voter that is killed after each of its campaigns can prevent them. No leadership moves, and none returns to a node whose appends take over 1 s. A handover waits up to 2.8 s for the successor's vote request, and the shard commits nothing new meanwhile. |
| A disk fills up | Below 512 MiB free, the node hands its leaderships over. When a majority of a shard's replicas are that full, new transfers get `retry_later` with `disk_full`, and saved ones are still credited from the reserve, which also lets closures that have begun complete. Reads and elections go on with no free byte, also through restarts, unless another program also takes the space that the node frees. Service resumes when space returns. |
| A sync fails, of any file | The process exits at its next WAL write, since nothing is then known about the disk. |
| `state/` is empty or missing, or the node starts with `--recover` | Its replicas rejoin under new ids, without a vote until they have caught up. That needs a majority of each shard on other nodes. |
| The WAL or a snapshot is damaged, truncated or missing, even on every replica | A scrubber finds it, and new snapshots replace it. At a start, the replicas fill each other's gaps, and the shard resumes if each entry that may be committed has one intact copy and a majority knows where its logs end. Otherwise it serves nothing, on one node too, and keeps every intact entry. One flipped bit in the WAL's metadata or in a snapshot loses nothing. |
| A history segment is damaged or missing, even on every replica | A scrubber finds it, and it is repaired page by page. Meanwhile only the requests that need a damaged page fail, and the cluster is not `healthy`. |
| The archive is down, slow, full or damaged | Transfers continue. A request that needs it gets `unknown` or 503, never a wrong answer. |
| One disk is rolled back, or its files are restored or moved, by any tool | The same as after a reboot. Nothing is lost, and its replicas catch up. |
| The files of two or three replicas are restored or moved | The shard waits for the operator, and `bursa status` names the command. Copies of what `init` or `restore` wrote start by themselves, unless a node that they reach has seen the shard run. Copies of former members give way to the current ones. |
| A paused node resumes after a copy or an image of its disk has run in its place | Both other voters have registered the copy, and ignore the original until they have verified it. |
| `state/` is that of another cluster or node | The node exits with code 2 and changes nothing. A directory of 0.2.0 or earlier is recognized once this version has started on it. |
| The disks of two or three replicas are rolled back | Two catch up from the third, unless they are known to be old. Then, or if one of three other shards has seen it further, the shard stops for `recover-shard`. See the limits. |
| A replica returns after a recovery, with commits that the shard lacks | It leaves consensus. Once no majority holds its epoch, it retains its history, and is rebuilt. If a majority does, the shard stops as `diverged`. |
| A copy of a running node is recovered, and then reaches the cluster | Peers refuse it unless it has its original's address. There, its shards stop until the operator keeps the live history. |
| A clock is wrong or jumps | The timestamps in history are wrong. After a leader's clock jumps ahead, its shard's timestamps stand still until the real time has caught up. No payroll guard ends early. Meanwhile payroll takes every later batch as recent, and new ids are checked through the slower id index. The jump expires the shard's holds early, and later ones expire by block count. |

### Limits

- **What no disk holds is lost.** If a majority of a shard's replicas lose their state before
  `bursa status` is `healthy` again, the shard stops rather than guess. Recovery then
  keeps every cross-shard transfer that either end still holds, with its id, and reissues no account
  id. It cannot bring back what only the lost disks had: transfers within the shard, debits that were
  not yet credited, fees, rejections, cancels, freezes, closures, external ids, and the creation or void of a hold. Resend
  those from your own records. Waiting for all disks instead would stop payments whenever one node fails.
  - Where a lost transfer had funded a restored debit, the recovery account pays, and P3's sum exceeds the supply until the payer has repaid that
    debt, as it does after a complete `resend`. A restored capture ends its hold.
  - The other shards go on rejecting an account whose closure was lost.
  - A surviving leader that has also rebooted only retains what it confirmed in its last 0.2 s, since it cannot tell that from what it never committed.
  - With five replicas, the survivors only retain the entries that they did not know to be committed.
  - The shard stays closed if its lost transfers leave one account with over 2^64 minor units.
  - The record of an earlier recovery is lost only if no other shard, and no node that the command reaches, still has it. Resend
    from that recovery's report then.
  - If no replica keeps a usable snapshot, only a backup brings the ledger back.
- **A reboot beside a voter that is down stops their shards,** and with five replicas two reboots do. The nodes cannot tell it from a rollback that lost what only that voter holds. For P4, a
  replica is up only once it is verified and has caught up with the best log. `trust_rebooted_disks` removes the wait, and one image then counts as several below.
  A node that was added and has not started counts as such a voter while a shard has fewer than three, or one of them is empty.
- **An image from when the cluster had one node looks like that node's reboot.** It serves its old state until a node that was added since reaches it. Its replicas are then rebuilt.
  A shard to which it has added events stops as `diverged` instead, or retains them if the node restarts meanwhile. With an image from the seconds before the first replica moved, every shard stops. Delete such images once the cluster has grown.
- **Several images of one shard look like a power loss.** So do two resumed originals, a machine that is restored with its memory, and copies of what `init` or
  `restore` wrote on all three nodes. Commits that only those disks held are lost. Unless a replica or another shard objects within 5 s, the shard serves from the old state:
  - It can reject an id that it had paid.
  - If you reuse such an id with another amount, there is no `id_conflict`, and **both amounts can be paid**.
  - It can give a new account the id of an account that it had created before the rollback.

  It stops when one objects later, which in a cluster of one shard none may. Recovery keeps each cross-shard transfer that was credited before or since,
  and pays an unchanged resend once. To avoid all this, start each node with `--recover` after restoring several images, which
  discards no history.
- **A recovery can lose some legs of a transaction, a split or a capture:** those within the shard, and those not yet credited. A lookup or a cancel then
  gives `unknown` with `incomplete`. A resend pays exactly what is missing, and is `incomplete` while the payers cannot. If the payee of a missing leg is closed or
  was lost, the split stays `unknown`, since `rejected` would deny the paid legs and `credited` would claim the others. Its
  trace is `incomplete` and lists the paid legs. Resend it under the same id with another payee for each such leg, which makes it `credited`. A refund that a recovery lost no
  longer counts toward its original, and a rolled-back shard that serves on can refund what it had refunded before.
- **Data loss can pay a closed account.** An unnoticed rollback can, and so can a recovery that revives a stale replica's debit. The account
  then returns to `closing` and is swept again by itself. Its shard checks 4,096 closed accounts per block, and the audit fails until it has.
- **A recovery cannot see what it cannot reach.** If the command reaches no member of a working majority, it lists
  them as not reached, and `--accept-data-loss` overrides them. They serve until they hear of the recovery, so both sides can spend the
  same funds. When they do, both histories stop as `diverged`, whatever the clocks say, and the operator chooses.
  A recovered clone at a live address has the same effect. Stop the nodes that a command does not reach.
- **A majority must also be caught up.** When a leader's only remaining follower needs a snapshot,
  the shard commits nothing until that follower has fetched the history segments that it lacks,
  since it needs them to recognize a resent id.
  That transfer is then not paced, and delays no other shard's entries.
- **A replica with a gap in its log causes an election at each start,** since the leader counts on the lost entries. It asks that
  leader to campaign at once, so the shard pauses for one round of votes and no timeout.
- **P4 cannot count time in which a receipt cannot travel.** It needs one source replica that knows
  the receipt to be committed, and a path from there to the destination's leader. Followers are told
  of the commit as the receipts leave, and persist it within 0.2 s. If the only survivor missed that, or has seen no commit since its reboot,
  the receipt waits until its shard has a majority again, since delivering an uncommitted one would create money. A blocked link or relay is avoided in 1 to
  3 s, which can exceed the bound if blocks are much shorter than the default. A node that receives only small packets hands its shards over
  after about 2.5 s, which can exceed it too.
- **A transfer's status can be unknown while its destination is down,** if its source has also changed leaders in the block that saved it. The former leader may have reported
  it as `credited`, so `saved` could be wrong. Until the destination confirms the credit, a lookup or a cancel waits and then gets 503, and a resend waits and then gets `unknown`. The transfer stays saved. Those of other blocks read `saved`.
- **Elections need space for snapshots.** They append to the WAL, as every block does, and only snapshots let the WAL reuse its files.
  A node on a full disk deletes its `reserved-space` file to write them. If another program takes that space too, the node
  serves only until its allocated WAL files are full, with or without a restart. That is as little as 64 KiB, or a few seconds, on a new cluster, and at least
  64 MiB on a busy node. A shard with a majority of such nodes commits nothing and loses nothing, answers reads only while it keeps its leader, and resumes by itself when space returns. Give `state/` a file system of its own.
- **A node that is cut off cannot learn of a revocation.** It shows the token its own status for 10 s. An `admin` or `metrics` token keeps that access, so its
  `token revoke` exits with 4 until the node has reconnected. It gets it back from a node that is cut off and restored from an older image. After those 10 s the node takes no part in a backup, and writes to no store, for any token.
  If you recover shard 0 from such a node, the token is valid again until a node that knows better connects.
- **A recovery of shard 0 loses the changes to the map that no node knows of.** Repeat them.
- **The disk must honor sync.** Bursa cannot detect a device that loses writes which it has
  reported as durable, except as one of the rollbacks above.
