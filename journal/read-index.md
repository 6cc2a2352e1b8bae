# Reads without a log entry

## Problem

Every read waited for an entry that was built after it arrived. So 1,000 reads/s wrote 24 MB/s, a balance took 2 to 4 ms on an idle cluster,
only leaders answered, and a full disk stopped reads. The interactive payday needs 360,000 reads/s from six nodes.

## Options

Only the last was built. The others were rejected by counting messages, not by measuring.

| Option | Round trips | Why not |
|---|---|---|
| A leader lease | 0 | A paused leader answers from an old state if a clock is wrong |
| The Raft library's ReadIndex | 1 on a leader, 2 on a follower | It rides on each group's heartbeats, and a follower first asks the leader, which then asks a quorum |
| **The reader gathers the quorum itself** | 1 on any replica | |

The reader asks for two things at once: the leader's commit index, and each voter's term. If a quorum is still in term T after the read arrived, no later
leader had committed anything before it. A leader of T that has committed an entry of T has a commit index past everything that any client was told. The two
answers may come in either order. With three voters a follower asks only the leader, since the two are a quorum; that follows from `Membership::is_quorum`,
so five voters need no change.

- **Which membership?** The reader's, once it has applied the read index. The first later leader to commit needs a quorum of that membership or of the
  one before it, and those intersect. A change of term drops all rounds.
- **A reply is as good as a vote,** so it passes the same checks: a verified replica, the same epoch, the current incarnations, and a leader that has confirmed the
  follower's commits. A reply is stored with its incarnation, and stops counting when that is superseded.
- **A restarted process keeps its incarnation,** so rounds also carry a random nonce.
- **The reply commits.** A follower otherwise hears of a commit only with the next entry or heartbeat, up to 100 ms later.

## Pacing

A round costs a packet to and from each peer, whatever it carries. Back-to-back rounds would fill the core's thread at a few thousand per second. A fixed
interval would slow down a sequential client. So each read postpones the next round by 250 µs, up to 4 ms, and an idle node saves up 8 ms. A unit test
shows no wait at 3,300 reads/s, and under 100 rounds for 10,000 reads at 50,000/s. The constants are estimates, and were not tuned on a quiet machine.

## What entries had done for reads by accident

- **They advanced the shard's time.** `as_of` for the present would have waited for the next seal. Such a read now asks the leader for an entry.
- **They committed pending acknowledgements,** which a shard's status shows. That read still waits for an entry.
- **They served as the client's test for a leader.** A single read is therefore still refused by a follower. Only a batch may go anywhere.

## Scheduling

Scans and lookups shared 4,096 permits, and each was a job with two wake-ups. Now each kind has its own limit and threads, a token takes at most half of what the
others leave, and the jobs of one poll and token run in groups of 512 lines. A flag on the request, which the driver sets at its timeout or disconnect, lets a
job thread skip a read without a clock.

## Results

| Check | Result |
|---|---|
| Simulator: 12 shards on 3 nodes, one batch for all of them | No entry, one packet each way per peer, answered within 1.4 ms on every node |
| Simulator: no free byte on any disk for 100 s | Every read is answered. It was a known issue |
| Injected: no quorum; no wait for the read index | The checker reports a stale read for each |

The core's CPU time per read was not measured, since the machine's load average was 100 to 300.

## Details as of `6731f75a`

### The path of a read

A read commits nothing, and rests on no lease or clock. The code is in `replica/src/reads/` and `read_service.rs`.

1. A gateway puts the reads of many shards and tokens into one `ReadBatch` for a node that has their replicas. Other clients send single
   reads to the leader.
2. The node's `ReadScheduler` starts a round for all reads that have arrived: at once below 4,000 reads/s, and above that at least every 4 ms.
   A round is one packet to and from each peer.
3. Each replica's `ReadQueue` needs two facts, both from after the round began. The leader names its commit index, the *read index*, once it has
   committed an entry of its term. And a quorum of the voters, of both sets while the membership is joint, is still in that term. Only verified
   replicas reply, and the replies pass the same checks of epoch and incarnation as votes.
4. Once the replica has applied the read index, the `ReadEvaluator` checks the token against that state. It answers balances and recent ids from memory.
5. Statements, events and older ids become jobs, in groups of about 25 pages. Lookups and scans have their own threads and their own limit of 8,192, of which a token gets half of
   what the others leave. Scans run at a low priority. A read whose sender has timed out or disconnected is skipped.
6. The batch gets one response. Results that take 5 ms longer than the first come in another.

| A follower answers `NotLeader` | The leader then |
|---|---|
| If it is unverified or catching up, knows no leader, or has held a read for 100 ms in the last 300 ms | Answers |
| Instead of `saved`, if the leader may have reported `credited` already | Answers from what it has reported |
| For a time that the shard has not reached | Commits an entry, which advances its time |
| For a feed wait | Holds it until there are new events |

Shard status, quotes, closures, payroll, audits and the committed map need the leader's own state, and wait for its next entry.

**`credited` never regresses.** Only the leader knows what it has reported before the acknowledgement is committed. So it reports early only while the pair's whole
outbox is of the open block, whose seal commits those acknowledgements. A new leader takes such receipts as *uncertain*, and logs that at its first seal. It gives no result
for them until the destination has acknowledged their credit (`ledger/src/early_credits.rs`).
