# Overload with many shards

## Problem

With 1,024 shards on six starved nodes, throughput fell to a tenth of the load, and receipts missed the delay bound. The suspect was that a leader probes each
unanswered link in every block (sparse-pairs.md).

## What a node did

A temporary build counted each node's messages by kind, and timed its commits, its polls and the transit of pair messages. Six nodes and the generator shared 4 cores of a
busy machine, with `scale.toml --shards 1024 --scale 2 --account-count 4000000` for 20 s. One node, per second:

| Second of the load | Longest commit | Longest transit | First deliveries | Probes | Follower deliveries | Arrival reports |
|---|---|---|---|---|---|---|
| 3 | 0.8 s | 0.4 s | 5,700 | 4,500 | 400 | 800 |
| 5 | 1.5 s | 0.4 s | 8,500 | 28,900 | 15,900 | 18,600 |
| 11 | 3.2 s | 1.9 s | 7,900 | 5,400 | 25,800 | 18,500 |
| 18 | 6.0 s | 3.8 s | 5,200 | 9,000 | 40,200 | 23,600 |

The probes were one of four causes, and not the first:

1. **Nothing was shed.** Admission lets each shard queue 24,576 transfers however slow it is, which is 4 million on a node with 170 leaders. The nodes shed 19 of 6 million transfers. A poll then took
   over a second, so followers campaigned, and a commit took four polls.
2. **Slow commits made replicas deliver their outboxes.** The spacing of 25 µs per outbox assumed a whole core, and counted neither the arrival report nor the feedback.
3. **Each unanswered link was probed in each block,** and each probe was answered.
4. **The load meter read a saturated core as 20% busy,** so rounds stayed short. Tokio publishes a worker's busy time when it parks, and otherwise only every 61 tasks. Most samples were zero.

## Changes

| Cause | Change | Rejected, by reasoning |
|---|---|---|
| 1 | While the core is saturated, the sum of the shards' queues is limited as one shard's queue is (`NodeQueue`). Each shard keeps an equal share | A limit that always applies would cut the throughput of shards that are slow because of a disk or a distance. Dividing the minimum by the shards would shed payroll batches on a healthy node |
| 2 | 400 µs per stalled outbox while the shard has a leader, and 25 µs as before without one | Waiting for the election timeout would delay small shards too |
| 3 | Above 256 shards, the timeout is 1.5 times the leader's mean round trip, up to 4 blocks | A backoff per link would delay the detour around a blocked path past the bound |
| 4 | A sample without a change counts as fully busy | |

With the first three switched off and on, at the same time on two sets of 4 cores, one run each:

| | Off | On |
|---|---|---|
| Violations of P4 | 15,177 | 0 |
| Credited, of 6,000,000 | 2,945,630 | 3,529,597 |
| Left unknown after 10 s | 3,051,475 | 0 |
| Elections | 736 | 34 |
| Credited per CPU-second | 48,000 | 74,000 |

Two later runs, beside two others on a machine with a load average of 50, had no violation either:

| Only | Credited | Shed | Elections | Credited per CPU-second |
|---|---|---|---|---|
| The node's limit | 2,617,896 | 3,382,052 | 0 | 44,000 |
| The probe timeout and the spacing | 5,973,947 | 0 | 40 | 90,000 |

So the repeated messages cost the throughput, and the missing limit caused the elections. The runs share their cores with other programs, and differ by a factor of two between minutes.

**Wrong guess:** that the latency of 4 to 6 s which remains is the nodes'. With all changes and a kill, no commit took over 0.9 s and no pair message over 0.6 s, while 1.5 million transfers
were in flight. They waited before the cores, probably in the generator's single thread. One other run with a kill sagged to 8,000 credits/s for 6 s. It had no counters, and its cause is unknown.

## Light users under the node's limit

The node's limit first applied at once. A shard above its equal share then had no free capacity while the node had none, so it shed every connection and payer. The limit now lowers a shard's
capacity as its own estimate does, by three quarters of what the shard completes. In the model of `node_queue/tests.rs`, with floods of three times the node's rate for 30 s, a second connection
sent one transfer every 10 ms to a flooded shard:

| Flooded shards | Shed of 3,000, limit at once | Limit gradual | Last delay, both |
|---|---|---|---|
| 1 | 150, in a row | 0 | 0.4 s |
| 10 | 149 | 0 | 0.49 s |
| 100 | 2,527 | 0 | 0.5 s |

A reserve per connection was rejected by reasoning, since it would not protect a light payer in a heavy connection.

## Failovers on starved nodes

The delay bound still fails when starvation and failovers coincide. The load was `scale.toml --shards 1024 --scale 0.2` for 55 s, with 2 million accounts, a kill, a pause and then two kills at once.
Each row is one run on a busy machine, and no run lost or repeated a transfer:

| Build | CPU time of all six nodes | Violations of P4 |
|---|---|---|
| `6731f75a` | 139 s | 0 |
| With these changes, beside it | 124 s | 0 |
| `6731f75a`, at a load average of about 200 | 97 s | 11 |
| With these changes in the dev profile, beside it | 91 s | 25 |
| With these changes, on two shared cores | 71 s | 50, one of them 27 blocks |

The cause was not isolated. These runs had 1,500 to 2,400 elections each.

## A shard that returns

A leader whose process has restarted holds requests until all other shards have answered its probes. At 16 probes per entry that took 64 rounds with 1,024 shards, or 6.4 s at rounds of 100 ms,
even on a node with three replicas. The limit exists for the memory of nodes with hundreds of leaders, so it is now one of unanswered probes, and shared by the node:
16,384 divided by its replicas, at least 32 and a 32nd of the shards, and eight times that once receipts arrive. A node with up to 16 replicas probes 1,024 peers at once.

| Unanswered probes per leader | Idle memory, 1,024 shards on six nodes |
|---|---|
| 160 | 1.80 GB |
| 80 | 1.39 GB |
| 64 | 1.28 GB |
| 32 | 1.07 GB |

The probes of all leaders collect at whichever node is slowest, and the allocator keeps that peak. Without transparent huge pages the figure for 64 is 0.83 GB.
With 4,096 shards, a start took 66 s and 4.4 GB with 64 probes, and 160 s and 4.0 GB with 32, side by side on a busy machine: each round then builds 680 entries for few probes.

On a machine of their own, two of six nodes with 1,024 shards were killed for 30 s at 45,000 transfers/s. Their shards resumed 2.5 and 2.7 s after the restart, in one run. On a machine
with a load average of 55 that took 4 s, and at 200 it took 7 s.

A peer that is down holds its part of the window for two blocks. When only four of six nodes restarted, a fifth of 1,024 shards had no majority, and the first transfers took 17 to 19 s.
`6731f75a` took 10 to 14 s beside it, in one run on a busy machine.

Not built:

- **A surviving follower vouches for the new leader.** That would remove the wait after a majority's return. But the survivor may have lagged while the other two committed what their images lack.
- **Nodes list the pairs that were ever used, and only those are probed.** A cluster that has carried traffic has used nearly all, so only an idle one would start sooner.

A full start therefore still costs about 20 µs per ordered pair, in five messages for two pairs, and its profile is flat.
