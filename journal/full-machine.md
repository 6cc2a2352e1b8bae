# The interactive payday on one full machine

Two questions: what the accounting of memory by token and shard costs, and why more reads are late than with 0.4.0.

Six nodes and the generator shared an otherwise idle virtual machine with 32 AMD EPYC cores. All builds are release builds, and all runs of a table used the generator of its newest build.
No run had a violation or a late payroll credit. Late shares are over all customers' streams, and over all reads. A list has the seeds 1, 2 and 3. Stolen time covers the whole run.

```sh
bursa bench workloads/interactive-payday.toml --scale SCALE --seed SEED --json --node-executable FILE
```

## The cost of the fixes

The unchanged workload at `--scale 0.75`, in order. `f45f17e4` has the accounting, and every other fix since `5979fd09`.

| Nodes | Seed | Sustained | Node; generator µs per request | Late credits; reads, % | Merchants' credits: p50; p99, ms | Balances: p50; p99, ms | Stolen CPU-seconds |
|---|---|---|---|---|---|---|---|
| `5979fd09` | 1 | Yes | 103.4; 37.9 | 0.000; 0.022 | 44; 82 | 19; 53 | 24 |
| `f45f17e4` | 1 | Yes | 104.7; 38.1 | 0.000; 0.037 | 44; 87 | 19; 57 | 6 |
| `5979fd09` | 2 | Yes | 103.4; 38.0 | 0.000; 0.164 | 42; 83 | 17; 56 | 6 |
| `f45f17e4` | 2 | Yes | 101.7; 37.1 | 0.001; 0.142 | 54; 112 | 24; 69 | 77 |
| `5979fd09` | 3 | Yes | 103.2; 37.7 | 0.003; 0.101 | 46; 99 | 21; 64 | 23 |
| `f45f17e4` | 3 | **No** | 99.7; 36.6 | 0.218; 0.860 | 68; 165 | 35; 96 | 179 |

**No run costs 3% more, and the one with little stolen time costs 1.3% more.** The lower figures of the other two are no gain: stolen time makes batches larger. The miss had 98.8% of one stream's reads on time.
No run of `5979fd09` had as much stolen time, so these runs cannot tell whether it would have missed too.

The measure understates added work, since both pacers batch more as threads get busier: the nodes take about 19 cores at 75,000/s and at 90,000/s. The highest sustained rate was not compared,
and the runs below leave open that the fixes make more reads late at 90,000/s.

One shortened pair at `--scale 0.75` ran under `perf`: 100.4 µs for `5979fd09` with 63 s stolen, and 102.7 µs for `07ae3c87` with 11 s. No symbol gained over 0.25% of the samples.
The largest named parts of the accounting were `ConnectionMemory::deref` (0.15%), `BudgetState::has_room` (0.11%) and `remove_count` (0.09%). Nothing was changed.

## The late reads

These runs are at `--scale 0.9`, with 400,000 accounts, 6 million prefilled transfers and 35 s of load. The kill is at 18 s, for 10 s. The six variants alternated, in another order for each seed.
The last four are one build of `07ae3c87`, with a patch that selects a variant by an environment variable. Cores are from `schedstat`, for the 9 s before the kill.

| Nodes | Sustained | Late reads, % | Late credits, % | Node µs per request | Generator µs | Merchants' p50, ms | Stolen CPU-seconds | Cores: client; core and WAL threads |
|---|---|---|---|---|---|---|---|---|
| `defd1aad` (0.4.0) | 3 of 3 | 0.18, 0.01, 0.04 | 0, 0, 0.003 | 82.5, 82.1, 81.1 | 36.2, 36.5, 35.5 | 74, 69, 75 | 27, 2, 27 | 13.2 to 13.5; 3.7 to 3.8 |
| `5979fd09` | 1 of 3 | 5.42, 0.30, 0.90 | 0.457, 0, 0.006 | 81.9, 86.6, 84.7 | 31.8, 33.0, 32.7 | 86, 53, 64 | 101, 8, 48 | 12.5 to 13.3; 4.4 to 4.6 |
| `07ae3c87` | 0 of 3 | 1.22, 2.52, 1.46 | 0.001, 0.076, 0.018 | 85.9, 85.2, 86.7 | 32.4, 32.5, 32.8 | 67, 71, 62 | 34, 62, 24 | 12.9 to 13.1; 4.6 to 4.7 |
| Without the hedged reads of `58b8f04d` | 1 of 3 | 1.78, 1.36, 0.29 | 0.006, 0.002, 0.001 | 87.0, 85.5, 86.8 | 33.0, 32.3, 32.9 | 67, 71, 54 | 33, 70, 13 | 12.9 to 13.4; 4.6 to 4.8 |
| With the pacing of flushes, polls and HTTP/2 connections from before `2f2af651` | 0 of 3 | 1.31, 1.30, 0.92 | 0.017, 0.010, 0.039 | 85.7, 85.8, 84.6 | 33.4, 33.5, 33.2 | 63, 65, 54 | 18, 49, 15 | 12.8 to 13.0; 4.6 to 4.7 |
| With `--entry-interval-ms 20` | **3 of 3** | **0.06, 0.12, 0.17** | 0.005, 0.003, 0.017 | 87.8, 85.4, 86.6 | 35.4, 34.4, 34.9 | 81, 80, 86 | 17, 24, 27 | 14.2 to 14.5; 3.8, in two samples |

**Wrong guesses: the hedged reads, and the pacing of polls.** Neither switch restores the reads or the CPU time.

**The late reads come from the shorter rounds** of the [budget of idle time](pacing.md#a-budget-of-idle-time). The core and WAL threads take 0.9 cores more than in 0.4.0, and the WAL threads run twice as often.
The client threads then wait for a CPU for 7.2 to 8.1 cores' worth of time, against 3.0 to 3.3 in 0.4.0 and 4.6 to 5.0 with rounds of 20 ms. The budget sees only the core's own thread, which waits no longer than in 0.4.0.

**Longer rounds do not restore the CPU time per request,** which is 4% to 7% above 0.4.0 here. The client threads take the freed time, probably because their poll schedule batches less at a lower load.
The generator moves the other way, so the sum of nodes and generator is the same for `defd1aad` and `07ae3c87`: 117 to 119 µs against 118 to 120.

## Why it stays open

A fixed interval gives back the gain of the budget: a credit takes 80 to 86 ms instead of 62 to 71 here, and it would slow every machine that has idle cores.
A fix would let the client threads' wait for a CPU lower the budget. But on 32 half-idle machines, threads also waited for their hosts, which is why the budget has its floor. So that change needs runs at full size, and it was not built.
