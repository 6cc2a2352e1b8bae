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

## Details as of `6731f75a`

### Overload

When the CPU or the network is the limit, and not the quota, the excess is shed: it gets `unknown` with `overloaded` and
`retry_after_ms`, and saves nothing. The Rust client sheds first. A node relies on no client for that.

| Queue of a shard's leader | Limit | When full |
|---|---|---|
| Transfers without a first answer | What the shard has lately answered within 500 ms, from 24,576 to 1,048,576. A single stall does not lower it | Shed. One connection may fill 80% of the queue and one payer 67%, so light users find room |
| Transfers that wait for window | 524,288 | The lower-priority half of the longest queue gets `retry_later` |
| Legs of splits that wait for window | 262,144. For a congested destination, or for any once 196,608 wait, 4,096; 8,192 for a payer that has fewer than 64 of them | A new split gets `retry_later` |
| Reads and other operations | 65,536 items | The request fails as overloaded; transfers are unaffected |

A request that no payer could enter, or that would be answered after its own timeout, is shed from its header without being decoded.
Monitoring has each shard's queueing delay and shed transfers.

### Measured on six machines

The machines and the method are those of payday, but with builds up to `eb8593f`, before leaders followed the nodes' total load, and a quota of
1,500,000 unless stated. The rate R is 6,000,000 transfers/s. Every run lasted
60 s and had no violation. A list has one figure per run, and shed or refused transfers count as late. Misses of a goal are bold.

| Case | Workload and `--scale` | Result |
|---|---|---|
| A 5 s surge to three times 2/3 R | `surge.toml`, 27 | From 5 s after it, the worst stream is 99.97%, 99.87% and 100% on time, and nothing ends `unknown`. With 0.2.0, payroll is 0% on time |
| The same with random ids | 7, `--random-ids` | 100% on time throughout |
| The same with an archive and 64 MiB of local history | 20 | **98.7%** for the merchants, 99.9% for the others |
| The same through HTTP, with clients that time out after 1 s and resend at once | 14, `--http --http-timeout-ms` | **No recovery**: with two builds, payroll is 28% and 3% on time, and other streams 42% and 16% |
| A quota 20% below the merchants' load, at R and 0.9 R | `payday.toml` without its fault | Of payroll to other shards, 100%, 100% and **91%** are on time, and all other transfers to them. The quota is 99% used or more. A credit costs up to **33%** more CPU time |
| A payroll leader is killed, and returns after 15 s, at 0.9 R | `payday.toml` for shard 3, 36 | The worst 5 s after the return are **91%** on time for payroll. With a wiped disk, 100% |
| The same with a wiped disk, at 2/3 R | 27 | 100% on time, and `healthy` after 21 s |
| All nodes pause for 8 s, at 2/3 R | `payday.toml` without its fault, 27 | 100% on time from 2 s after the pause |

`payday-overload.toml` adds light payers on the payroll shards. At R, each hot shard handles 1.2 to 1.3 million transfers/s.

| Load | Quota | Each payroll shard, million/s | Each merchant shard | No hot shard, on time | Light payers, on time | Answered in 2 s |
|---|---|---|---|---|---|---|
| 2 R | 750,000 | 1.6, 1.7 | 1.5 | 100% | **96%** | 100% |
| 2 R | 750,000 | 1.3, **0.6** | 1.5 | 100% | **70%** | 99.8% |
| 2 R | 1,500,000 | **0.8, 0.2** | **0.9**, 2.0 | 99.1% | **33%** | **96%** |
| 5 R | 1,500,000 | **0.2, 0.2** | **0.7**, 1.3 | 84% | 3% | **98%** |
| 5 R, `--no-client-shedding` | 750,000 | **0.1, 0.4** | **0.5**, 1.1 | 80% | 1% | **51%** |

![Goodput against offered load, and latency through a surge](images/overload.png)

- **A lasting overload starves the payroll shards.** Their leaders are then mostly idle: the batches wait on their way from the client,
  where a connection gets no more of a busy link than any other. A quota near what a merchant needs helps, since it leaves the links to others.
- **Memory** of the largest node is 4.0 GB at R, up to 5.4 GB at 2 R and **6.3 GB** at 5 R. The client's was not measured apart from the generator's.
- **Resends without a wait cost bandwidth,** even if they are refused. The run through HTTP predates the limit of one open batch at the edge.
  A node does no TLS key exchange for a connection that is already closed at its first `ClientHello`. The run also predates that check and the use of X25519. A surge through clients that honor `retry_after_ms` was not measured.
