# Goodput under CPU overload

## Problem

Three nodes on one core credit about 1.1 million transfers/s, but credited 0.1 million when offered
10 million. The target is 90% of the peak. A profile showed transfers being decoded and then refused.

## Causes

1. **Refusals were decoded**, and the client resent each refused batch within 250 ms.
2. **Overload produced the largest entries**, of 131,072 transfers, which cost more CPU per transfer
   and about 180 MB more memory per node.
3. **The first touch of memory.** On nodes that had just started, 44% of the samples were the kernel
   zeroing pages. Offered 10 million/s, new nodes credited 0.15 million/s, and 0.58 million/s in the
   next run. The original figure of 0.1 million includes this, so later runs follow a warm-up.

## Options, measured

`overload.toml`, millions of transfers credited per second over 6 s of load and 1 s of drain. The
machine's load average was 26 to 55 on 32 cores, which explains much of the spread.

| Build | Offered | Goodput, each run | Peak memory, MB |
|---|---|---|---|
| Before | 1.2 | 1.03, which is everything | 750 |
| Before | 10 | 0.37, 0.55, 0.31 | 910 |
| Refusal from the header, and the client's window | 10 | 0.80, 0.58 | 760 |
| The same | 2.5 | 0.76 | 760 |
| The same with entries of 16,384, run at the same time | 2.5 | 1.12 | 560 |
| Refusal from the header and adaptive entries, old client | 10 | 0.89 | 680 |
| All three (chosen) | 10 | 1.07, 0.61, 1.19 | 720 |
| All three | 1.2, 1.3 | 1.03, 0.78 | 650 |

The median at 10 million is 91% of the best peak ever measured (1.18). The worst run is 52%, so the
target is met in two runs of three. Several clients overloading one shard were not measured.

The first guess was that cheap refusals would suffice. They recovered only about half of the loss.

## Rejected without building

- **Stop reading the connection.** Reads, leader probes and all shards share one connection per node,
  so one full shard would block them and trigger the client's failover.
- **Release the budget at the last response.** Transfers that wait for a dead destination would hold
  it. The first response releases it instead, and is now sent even if it has no results.
- **A fixed limit of 16,384 per entry.** With one entry in flight, a commit time of 30 ms would cap a
  shard below 600,000/s. The limit follows the commit time beyond the term's shortest instead, so a
  long round trip does not shrink it. A disk that becomes slower by over 200 ms within a term does.
- **Shrink the credits per entry too.** A seal waits for them, and they finish accepted work.

## Costs elsewhere

One shard at 600,000/s with its leader killed, three nodes on six cores. Every transfer was credited,
and none was refused.

| Build | p50, ms | p99, ms | Resumed after, ms |
|---|---|---|---|
| After | 34 | 1,114 | 69 |
| Before | 27 | 453 | 355 |
| After | 32 | 146 | 133 |

## Status reads

HTTP reads of a transfer's status, on the same single core. Each read waits for a log entry, so the
connections limit the rate.

| Transfers offered per second | Reads | Credited | p50, ms | p99, ms |
|---|---|---|---|---|
| 400,000 | None | All | 26, 37 | 138, 183 |
| 400,000 | 256 connections, about 1,000/s | All | 55, 52 | 184, 184 |
| 800,000 | None | 96% | 1,057 | 2,540 |
| 800,000 | 900 connections, 250/s | 72% | 1,491 | 3,768 |

The last row misses the target that reads do not slow transfers. It is one run, and was not profiled.

## One entry per block

`three-floods` at 10 Q with `--seal-only` has a save-to-credit p99 of 4 blocks at the client. By the
timestamps of the debit and credit events, p50 is 1 block, p99 is 2 and the maximum is 3. The client
hears of a credit only once the acknowledgement is committed at the source, which in this mode waits
for a further seal. Reporting it earlier would let a status regress after a failover.

## Admission by delay, on six machines

The fixed limits above let a shard queue seconds of work, so a 5 s surge outlasted the run: every transfer waited behind
ones that were already late. `AdmissionController` admits what the shard has lately answered within 500 ms. Its first version
lowered the capacity at once when a sample was slow, below what was queued, and then shed light payers too. The capacity now
falls more slowly than the queue drains. A payer's share was first 76% of the queue, which left 4% to the others on its connection.

Each row adds to those above. These are single runs on hosts whose steal varied from 0 to 3 cores, at 4.05 to 4.95 million/s,
so only large steps mean anything.

| Build | Worst stream after the surge | Payroll beside congested merchants |
|---|---|---|
| af38788 | 0% | Not run |
| Admission by delay, with the old client | 0% | 19% |
| Bucketed auctions, the index of late ids, `ClientCore` | 99.8%, with 7 elections and half the goodput during the surge | 81% |
| The pipeline and a larger prefault, with backlog credits as barriers | 61% | Not run |
| Backlog credits pipelined, and request memory returned per credit | 97.0% | Not run |
| A lane for large appends, no barrier for a short backlog, more memory for admitted transfers | 99.87% to 100% | 98.2%, which is all that goes to other shards |

Admission alone changed nothing: the old client resent what was shed, and 27% of the nodes' samples were first touches of memory.

### Still open

At twice the payday rate a payroll leader can be idle while its client sheds 90%. The client measures a delay of 1 s, the node one of
20 ms. A loaded connection shows a window of about 1.1 MB and a round trip of 20 to 33 ms, which allows 35 to 55 MB/s, and less as the link
fills. Two of the six nodes hold replicas of all four hot shards. Neither placement by load nor several connections for one shard was built.

## Estimates outlast a stall

The node's queue and the client's window both took the best sample of the last 250 to 500 ms. After a longer stall, every sample was of a request that had waited
through it. Both fell to their minimum, and the backlog of the stall was shed although the shard could have answered it at once.

A memory of several seconds would also keep a quiet shard's large queue for that long into a real overload. Instead, the time between two samples counts for at
most 125 ms, and a sample lasts 0.5 to 1 s of that time. A shard that stays slow is recognized within 8 answers, and an overload 250 to 500 ms later than before.
Unit tests show both sides; the gain on payday was not measured by itself.
