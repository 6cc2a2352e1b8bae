# Why the batch payday missed its deadline

## Problem

`payday.toml --scale 16` was sustained in 0 of 3 runs at `00eab86b`, and in 2 of 3 by 0.3.0. The suspects were longer rounds, the statement index, admission's
longer memory, and false elections after 250 ms of silence.

## Evidence

All runs are of six nodes on one idle machine with 32 cores and one virtual disk. They recorded each second's p99, the device's counters and every election's cause.

| At `c5710b13` | Worst stream on time | p99, ms | Elections |
|---|---|---|---|
| On the disk | 100%; 99.84% | 1,049; 1,655 | 44; 45 |
| On tmpfs | 100% | 148 | 23 |

**The tail is the disk's.** Payday writes about 550 MB/s. Each second's p99 was 150 ms while the device's mean write took under 1 ms, and 0.6 to 2.7 s while it took 2 to 15 ms.
The device has two behaviors, which alternate between runs: it slows from about 16 s on, or only from about 35 s on, and less. Three runs therefore say little.

**Wrong guesses:** no node fell silent, reported a fault or stepped down in a run whose logs were kept, and on tmpfs the rounds and admission caused no tail. The statement index was 7% of a
profile on a busy machine, since a hot shard's backlog becomes urgent during the run. Its share of the device's time was not measured.

**The extra elections were the balancer's.** The shared disk slowed one node after another, so each looked like the only congested one, and its cold leaders moved.

## Options

| Option | Worst stream on time | p99, ms | Elections | Verdict |
|---|---|---|---|---|
| Pin cold leaders while congestion is under 5 s old, or a majority has had it in the last 10 s | 99.97%; 99.45% | 1,630; 1,483 | 12; 23 | Kept |
| Also write new files one part of 1 MiB at a time per node | 100%; **90.3%** | 758; 2,359 | 23; 12 | Dropped |
| The same with 256 KiB | 100% | 754 | 12 | Dropped |
| Instead defer up to 8 segments per replica while large appends take 15 ms | 100%; 100%; **97.4%**; 100% | 1,343; 506; 2,163; 557 | 13; 23; 12; 23 | Reverted |

The kill causes 11 elections and the return another 11, if it completes within the load. So a run with at most 15 has only a late return.

Both write schedulers looked better while the device was in its mild state, and no better in the other. Deferring then raised the p50 from 140 to over 300 ms, and
the device stayed slow at 440 MB/s. It is commit `2353f083`. What would help is fewer bytes: see [write-once.md](write-once.md).

## CPU time

The runs credited 431,000 to 502,000 transfers per CPU-second, against a goal of 700,000. The profile is as flat as in [cpu-per-transfer.md](cpu-per-transfer.md): copies are 10%, and
applying and deduplicating, which wait for balances in memory, about 20%.

`normal.toml` gave 37,700 at a p50 of 12.1 ms, in one profiled run. The core thread's own code was 49% of that, its system calls 16%, the client threads 21% and the WAL thread 12%. Omitting entries that hold
only acknowledgements was not built: a shard gets about 14 transfers per round there, so hardly any entry is one.
