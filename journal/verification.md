# Verifying a disk before it votes

This replaces the witnesses of 0.3.0, of which [restores.md](restores.md) has the beginnings. The
[model check](verification-model.md) and the quorum of [five voters](five-replicas.md) have their own entries.

## Problem

0.3.0 trusted a disk until another node showed it to be old. Each node reported a watermark to its witnesses, and asked for it at a start, for
at most 1 s. Silence therefore counted as proof. Five known issues lost confirmed transfers that way: an image or an overwrite behind an absent peer, a resumed
original, a slow image, and a first start on a full disk. Each patch added a timeout or a kind of record, and six outages came from those.

With three replicas, "a power loss, and B is dead" and "A was rolled back, and B is down" leave the same bytes. One of them must wait.

## Options

| Option | Why not |
|---|---|
| More witnesses, or a longer wait | Any finite wait loses the same commits |
| Rebuild a replica after every reboot | A power loss would leave no voter |
| Incarnations alone | They miss an image from the current incarnation |
| Register in one round, and retry on a refusal | Reboots beside an absent peer would raise the counter past the evidence of a rollback |
| One incarnation per node, in its own file | The quorum differs per shard, and a full disk cannot write a file |
| **Per replica: ask, register, and take the quorum's best log as a vote floor** | Chosen. It is the recovery of Viewstamped Replication, with crash vectors |

The record is the body of every state record. It needs no rewriting when the WAL is released, and the second copy of the state stays small. It names the
WAL's nonce, so no later restart turns an unproven start into a verified one, also on a full disk.

## Where the design was wrong or silent

| Case | Rule | Found by |
|---|---|---|
| An image knows three voters. One was replaced while down, and one has left and deleted its state. The image and the first would serve | If a voter is missing, or the voters are fewer than the placement, a quorum of the placed nodes must answer too | Reasoning |
| With five voters, a leader outside the quorum counts an old acknowledgement beside a new one | Each message carries all members' incarnations, not two | Reasoning |
| A node says "no state" of a voter that it creates later | A request names the voters that it asks about | Reasoning |
| The best log belongs to a learner, or is lost before the election | After 3 s without a leader, a replica fetches up to its floor, and compares again | Reasoning |
| A drill's image has higher incarnations of all voters, which would make a live majority stale | An unknown process supersedes a replica only as part of a quorum, of the voters or the placement | Reasoning; a seed for the placement |
| A vote that waits for the disk leaves under the next incarnation | Queued messages are discarded | Reasoning |
| Damage takes the last incarnation, and two such replicas look rolled back | Such a record is marked, and is no evidence | A seed |
| An unverified replica repairs its log, and stays on an old membership | It applies what the repair commits | A seed |
| A voter's removal in one step; two unapplied changes after a fetch | A joint membership; the later change commits the earlier | The model check |

One of two voters that lacks its state blocks the other's verification. Fencing it would gain nothing, and its disk may only be unmounted.

## Wrong guesses

- **That a damaged log's promised end is the right floor.** If that entry was never committed, nobody has it, and one faulty disk stops the shard.
- **That its contiguous end is.** A power loss hid that another replica's last append was gone, and a leader overwrote a commit whose only copy lay behind
  the gap. The floor now includes the readable entries that connect to the best log. Only a stale replica takes the promised end.
- **That a leader could make a one-step removal safe by proposing nothing behind it.** The removed voter can still win an election.
- **That a later first campaign would help slow voters beside one that keeps restarting.** Those tests fail for 1 and 4 of 16 seeds on 0.3.0 too.

## Result

Gone are `boot.rs` and `boot/` (895 lines), four messages, the watermark on each packet, the comparison of copies, and four timeouts: the 1 s of a start,
and the 0.3, 1 and 5 s of a resumed original. The verification and the node file's writer take about 950 lines. The remaining delays only postpone work.

| Planted bug | Seeds of 200 that detect it |
|---|---|
| A rebooted disk is trusted | 171 |
| No floor | 191 |
| No fencing | 88 |
| No spent vote | 42 |

## Cost

- A reboot while another voter is down stops their shards, until that node starts or is declared lost. So does a first start or an upgrade.
- A verification takes two round trips and two syncs in sequence, and the vote that it spends delays the first election by 0.2 s. In the simulator a
  new cluster has its leaders after 0.3 s.
- Each Raft message and state record grows by about 13 bytes per voter, or 20 for a replica that has been rebuilt. Throughput was not measured.
- Nodes outside a shard no longer notice that all its disks went back. Other shards do, so a cluster of one shard has lost that defense.

## Details as of `6731f75a`

### Verification

A disk image keeps its inodes, so it looks like a reboot. After any start that cannot prove the WAL current, each replica is *unverified*: it shows as
`recovering`, and neither votes, acknowledges nor answers. It stays so through restarts, and no timeout ends that.

1. It asks a *quorum* for the highest *incarnation* of itself: all other voters, or with five any three that are verified and lack no entry.
2. It stores a higher one, and registers that with the quorum. Each peer stores it, forgets that replica's votes and acknowledgements, and reports its log.
3. It enters the highest term without a vote. The best log becomes its *floor*: it votes for no lower log, and campaigns only once it has reached it.

Raft messages carry the members' incarnations, and are dropped unless they name the latest process of both ends. Each state record in the WAL holds them too.

| Case | What happens |
|---|---|
| The voters are changing | The quorum must hold in the newest applied membership, and in every later one in the best log. |
| A node has no state of its voter, was removed, or is in `--lost-nodes` | That counts as an answer, and the voter is rebuilt if it returns. A quorum of the placed nodes must then answer too, as it must while the voters are fewer than those. |
| The files are a copy, lack what the last process wrote, or a peer knows a higher incarnation | The replica is also *stale* until it reaches its floor. A running one is verified again. |
| A majority is stale or has no state | The shard waits for the operator. Copies of what `init` or `restore` wrote start after 3 s, if no log and no node shows that the shard has run. |
| Damage may have taken the last state record | The replica is unverified, even after a process restart. |
