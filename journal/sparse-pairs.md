# Many shards at the cost of their traffic

## Problem

The shard count is fixed at `init`, so it should be cheap to choose a large one. Six idle nodes with 1,024 shards used 1.9 cores and 4.1 GB, and 4,096 did not run.

| Cause | Share | Change |
|---|---|---|
| Each tick scanned every pair of every replica | 53% of the CPU time | A `PairTable` marks the pairs that change, and a seal unmarks the idle ones. Ticks scan none |
| Ticks and heartbeats of idle replicas | Most of the rest | Above 128 replicas per node, an idle one gets every third tick |
| About 1 KB per pair on a leader, and 230 bytes on each replica | 1.7 GB, estimated | Both are stored only once used. A leader unloads its idle links |
| A new leader probed all peers at once | Most of the other memory, which the allocator keeps | 16 peers per entry |
| 4,096 block summaries per replica | 0.6 GB after 34 minutes, computed | Runs of equal blocks, at 8 bytes each |

## What each step gained

Idle, with 1,024 shards and 100,000 accounts, in single runs on a busy machine.

| Step | Cores | GB |
|---|---|---|
| Before | 1.9 to 2.1 | 4.1 to 4.3 |
| Every third tick, and fewer offers to scrub | 0.76 | 4.7 |
| Sparse state, with 64 probes per entry | 0.43 | 2.9 |
| 16 probes per entry | 0.42 | 1.6 to 1.75 |

On an idle machine, `c5710b13` and `7c512e1f` ran alternately, three times each:

| | Before | After |
|---|---|---|
| Idle cores | 1.56, 1.61, 1.27 | 0.48, 0.48, 0.42 |
| Idle GB | 4.7, 4.1, 4.0 | 1.7, 1.6, 1.6 |
| Cores at 450,000 transfers/s | 6.8, 7.4, 6.9 | 7.2, 7.1, 7.0 |
| Their p99, ms | 905, 1,638, 758 | 975, 696, 700 |

**Wrong guess:** that pair state was most of the memory. Page faults at the start showed the queues of probes instead. Packets of at most 512 messages did not lower the total either.

## Decisions

- **Marks instead of running totals.** A total must be updated wherever a pair changes, recovery included. A mutable index cannot forget to mark.
- **Every peer is still probed.** Skipping pairs that were never used would make the start cheap, but a rewound shard does not know which those are. The wait for
  silent peers now begins with the last probe, so a large cluster starts later and checks no less.
- **An unloaded link keeps one bit, and shares one number.** It continues after the highest delivery number of any unloaded link, so no old feedback confirms a new probe. The serial of the last
  feedback is dropped: a message of another leadership was always accepted, so the protocol tolerates outdated hints.
- **Every third tick, not every fifth.** A follower that does not skip campaigns after seven.
- **The probes are paced by entries, not by time.** An overloaded node then probes more slowly.

## Under load: missed

The goal was 2 cores for 1,024 shards at 450,000 transfers/s, and nothing was gained. Nearly every receipt then has a pair of its own, and the profile is flat: cache misses on the link at
both leaders and on the pair at six replicas. Messages already share packets. Rounds with over 64 entries now delay the next one, but the core threads are saturated, which lengthens rounds anyway. No gain of that rule was shown.
One frame per pair of nodes was not built, since encoding and decoding are under a tenth of the time.

At a load average of 150, one run collapsed for good. Every replica took its late commits for a dead shard and delivered all its outboxes twice a second, which kept the commits late.
The first repair made a replica wait 25 µs per outbox and per replica of its node. The next such run completed, with a p50 of 8 s and with receipts that missed the delay bound by a block.
That also delayed the survivor of a single shard on an idle node: by a computed 13 s with 1,024 outboxes and as many shards on six nodes. With 384 simulated shards, its last credit
took 1.65 s against a bound of 1.1 s. A replica now waits 25 µs for each outbox of its node's stalled replicas, which is as long when all are stalled. The same test takes 0.45 s.
A leader still probed each unanswered link in every block, which multiplied the messages once a round trip took several blocks.

Six nodes and the generator were then confined to 4 cores of a busy machine, with 1,024 shards and 80,000 transfers/s for 30 s. Every violation that was listed is of P4, as computed
from event times. No shard reported more than 1 block from arrival to credit, so the receipts waited before their arrival. Neither spacing prevents that.

| Build | Violations without a fault | With a kill |
|---|---|---|
| `c5710b13`, release profile, so less overloaded | 0 | 11 |
| Spacing by replicas, dev profile | 89 | 878, 1,465 |
| Spacing by stalled outboxes, dev profile | 2,633 | 0, and one run in which a shard did not answer the generator |

many-shard-overload.md has the causes and their repair.

## A second attempt at the goals

At 150,000 transfers/s, 1,024 shards already used 5.2 cores, in rounds of 24 ms. So the guess was that entries and heartbeats took whatever CPU was free. These were changed together:

- An entry beyond 64 delays the next round by 0.9 ms instead of 0.45 ms, which makes rounds of 95 ms with 170 leaders.
- A healthy replica that has applied an entry since the last tick skips two of three ticks. Heartbeats and the empty appends that they cause had been twice as many as the entries.
- A transfer request causes no poll of its replica, links are boxed, and an entry's pair messages are one action.

`6731f75a` and `fb68371f` ran alternately on a machine of their own, whose host withheld 14 to 61 CPU-seconds per run. The idle clusters ran side by side.

| 1,024 shards | Before | After |
|---|---|---|
| Idle cores | 0.47, 0.45, 0.42 | 0.45, 0.46, 0.42 |
| Idle GB | 1.54, 1.68, 1.68 | 1.02, 1.04, 1.04 |
| First transfers after a start, s | 4.0, 2.5, 2.6 | 4.3, 2.9, 2.9 |
| Cores at 450,000 transfers/s | 7.1, 7.0, 7.0 | 6.7, 6.9, 6.4 |
| Credited per CPU-second | 63,700, 64,600, 63,900 | 62,700, 63,100, 67,300 |
| Shed, of 9,000,000 | 0 | 574,000, 327,000, 400,000 |

**No gain in CPU time was shown.** The memory is that of the smaller window of probes. Confined to 4 cores, the same build credited 101,000 per CPU-second, at 375,000/s of 600,000 offered and without a violation.
So a node with CPU to spare still spends it, probably on small batches: each packet and each request wakes a poll that visits all 512 slots. That was not tested.

The shed transfers match the second for which the first requests wait for the probes, less a node limit that started at its minimum. It now starts at the capacity of a quiet shard. Side by side on a busy machine,
the first 6 s at 225,000 transfers/s then shed none instead of 560,000. The full run was not repeated.

With 4,096 shards, side by side at a load average of 120, the start took 128 s before and 132 s after, with 5.9 and 5.0 GB. The later commit did not finish its measurement within 90 s on the other machine, beside two other clusters.

Tried and removed, since idle clusters used the same CPU time side by side: no poll after a heartbeat response (0.51 cores either way), and every ninth tick for a follower that hears its leader (0.45 against 0.46).

## Limits

A pair that was ever used keeps about 230 bytes on each replica, and so does one whose destination has created an account. With 4,096 shards that can reach 12 GB in a cluster.
