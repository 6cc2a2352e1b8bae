# Requests that wait for one slow machine

## Problem

At full size, reads had a p99 of 120 to 250 ms against a limit of 100, and some of the 32 machines lost half of their CPU time to their hosts. The guess was that each read waits for one
replica, so that a second replica could answer it. The report could not show that, so it got a [latency breakdown](interactive-benchmark.md#the-latency-breakdown), and a replica logs what a slow round of reads lacked.

**The guess was mostly wrong.** With `--part`, a shard's generator, its gateway and its preferred leader are one machine. The late reads were those of the generators on the one to five slowest machines, on whichever node they went to.

## What the full size showed

Each row is one run of 32 machines with 8 cores. The first two had `entry_interval_ms = 3`, and the others were on other machines.

| Transfers/s | Code | Late balance reads | Late without the generator's delay | Where |
|---|---|---|---|---|
| 200,000 | `8dbe3cc8` | 0.22% | 0.14% | The worst gateway had 1.7% |
| 500,000 | `8dbe3cc8` | 7.5% | 5.6% | Six shards of ejected machines had 50 to 58%, and 35 shards had at most 0.1% |
| 200,000 | `f263193b` | 2.2% | 1.4% | The four shards of two ejected machines had 28 to 33%, and the others about 0.45% |
| 200,000 | The same, two client threads | 1.5% | 1.0% | The two shards of one machine had 35 to 37%, and the others about 0.45% |

- **The stalls are short and many.** A probe that slept 4 ms at a time lost up to 14% of its time in stalls of over 5 ms, and their mean cost to a random arrival was at most 1.4 ms. Such a machine is slow at every hand-off between threads.
- **The existing detector finds those machines,** moves their leaders and fails their `/readyz`. One that had lost its leaders and clients then looked healthy, and was readmitted four times in 70 s. Its own gateway answered 62% of the reads late meanwhile.
- **An ejection made the generator's machine slower.** Its part then sent each request to another of 31 nodes, in a packet of its own. One machine's system time rose from 1.2 to between 1.3 and 1.6 cores while its node served nothing, and another's probes of about 20 healthy nodes timed out.
  In the second run, 1 to 2% of the reads were late before the first ejection, 6 to 15% during the ejections, and 2 to 7% after most nodes were readmitted.
- **Ejected nodes still got reads.** A gateway learns only of the faults of nodes that share a shard with it. The others read from the first node of the placement, which was the slow one, now a follower.

## Changes

The local figures are from one shared 32-core machine with a load average near 90, on 12 of its cores.

| Change | Its own gain | Cost |
|---|---|---|
| A remote read prefers the known leader to the first node of the placement | Not measured. It needs so many nodes that some share no shard | None known |
| A follower's read is repeated on the leader after three times the median latency, and a follower that loses is avoided for 1 s | See below | See below |
| After a relapse of `slow_cpu`, the fault lasts for half of the backoff, so at least 15 s instead of 3 | In the simulator, a node that is slow only while it is ready returns at most every 15 s. Not measured on real nodes | A node that has recovered stays unready for as long, and for up to 5 minutes after six relapses |
| A part's fallback requests of one wake-up go to one random node | Not shown. Ejected parts had 28 to 37% late instead of 50 to 58%, but on other machines. The generator has since woken more often, so fewer requests share a packet | It gives the gateways larger batches than independent clients would |

### Hedged reads

A follower's read waits for the leader's commit index and then for its own WAL, so it is exposed to two machines and a disk. The leader is the only replica that is worth a second request: every other one must ask it too.
A read that the leader is slow with is therefore not repeated, which would only add packets to a starved machine. At most a tenth of the reads are repeated. The delay follows the median and not a high percentile, which the slow replica itself would raise.

Six nodes, 12 s of the interactive payday without the prefill or the kill, in three alternated pairs with one binary:

| Case | Hedging | Balance reads on time | p50; p99, ms | Node CPU per request, µs |
|---|---|---|---|---|
| 5,000/s, and 30 ms more per sync on one node, which is no fault | Off | 99.61%, 99.65%, 99.59% | 4, 3, 4; 76, 72, 72 | 427, 439, 476 |
| | On | 100%, 100%, 100% | 6, 3, 2; 38, 25, 24 | 373, 481, 502 |
| 20,000/s | Off | 97.82%, 97.42%, 99.11% | 19, 21, 20; 137, 143, 97 | 127, 123, 123 |
| | On | 98.36%, 99.99%, 99.74% | 12, 12, 14; 123, 54, 78 | 134, 139, 131 |
| 36,000/s, at a load average near 40 | Off | 100%, 100%, 100% | 18, 14, 13; 51, 30, 26 | 82, 85, 88 |
| | On | 99.99%, 100%, 100% | 20, 15, 15; 52, 37, 35 | 82, 84, 89 |

So where nothing is slow, it added 1 to 2 ms to the median and up to 9 ms to the p99, and no CPU time. On the loaded machine at 20,000/s it cost 6 to 13% of the CPU time. The likely cause is that the reads of an avoided local follower take a socket, which the budget does not limit. The credits' median also fell there, from 76 to 83 ms to 46 to 52, which is not explained.
With the slow disk, 1 to 3% of the large merchants' credits were late either way: the node keeps its leaders.

## What was not kept

The first reproduction stopped whole processes with `SIGSTOP`: eight nodes at 5,000 transfers/s, two of them for half of the time in stalls of 5 to 100 ms. The detector ejected both at once, and 100% of the reads were on time.
With the other six also stopped for a tenth of the time, it fired late or flapped, and 96 to 98.3% were on time with a p99 of 112 to 141 ms. **That matched the full size by chance,** and led to the first option below.

| Option | Result |
|---|---|
| Nodes also compare the mean delay of their ticks, which shows how often they stall and not only for how long | 96.0% to 99.1% of the reads on time in one pair of those runs, together with hedging. But the real stalls are too short for it, it needs a new message, and in the simulator it once blamed a node that stalled as often as its peers. The commit "Treat a node that stalls far more often than its peers as slow" has it, and the next one reverts it |
| Hedging on any second replica | No gain in those runs, one of which was worse (93.9% against 98.3%, with a later ejection). Of the reads of slow rounds on followers, 92 to 99% had waited for the leader |
| A quorum read, without the leader | Not built. In the worst of those runs, about two thirds of the late reads were on the two slow gateways, and at full size the gateway is the leader. A majority's last indexes do bound the commit index, but the follower must also learn that this entry is committed, and a stalled leader is the one that cannot say so. If followers decided that themselves, the leader could later answer from an older state, so every read would have to take the followers' indexes into account, across their restarts |

## What remains

A client on a starved machine is late whatever the nodes do: its own delay averaged 17 to 33 ms there, and its network is as slow. Two such parts of 32 put 1.8% of all reads past the limit.
A run that is to measure the ledger needs those generators on other machines. At 500,000/s, about 2% were late even without the worst part.
