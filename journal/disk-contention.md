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
profile on a busy machine, which I blamed on an urgent backlog. The cause was the detection of floods, as described below.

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

## Bytes by kind of file

A preloaded library logged every write of the nodes. One run each on the idle machine, in bytes per transfer:

| | Segments | WAL | Snapshots | WAL ends | Statement index |
|---|---|---|---|---|---|
| `6731f75a` | 120 | 94 | 12.3 | 0.8 | Under 0.2 |
| The same at `--scale 6`, on a busy machine | 118 | 98 | 4.7 | 0.9 | **32** |

**Wrong guess: that 0.4.0 writes much more than 0.3.0.** Segments and the WAL are still the 217 bytes of [write-once.md](write-once.md); 0.3.0 itself was not logged again. Two additions were found and removed:

- **The statement index** was built during a flood, since the detector counted written segments. Equally loaded shards fill theirs together, so at `--scale 6` a node wrote none for
  seconds. The detector now follows the rate of events, and a node that receives a snapshot counts as flooded. At `--scale 16` the pauses had been too short to matter.
- **Snapshots** contained each segment that waited for its [turn](segment-stagger.md). Writing that segment first took them from 13.1 and 13.5% of the WAL's bytes to 10.0 and 10.9%.

## Giving the WAL the device

The real device changes its behavior between runs, so the library also modeled one: a single queue with a fixed rate, which all nodes share. With 470 MB/s at `--scale 16`, **segments
kept up and the WAL did not.** Each of an append's four operations waited behind up to 24 segments. Commits then took over the 500 ms at which admission sheds, so the load fell to what
the device could write, while the memory for unwritten segments stayed unused.

| Modeled device | Writes of a segment | Order | Worst stream on time | p99, ms |
|---|---|---|---|---|
| 470 MB/s, `--scale 16`, 60 s with the kill | Whole | First come | 62.2% | 2,884 |
| | 512 KiB at a time | First come | 65.6% | 2,621 |
| | 512 KiB | Longest backlog | 66.9% | 2,490 |
| 176 MB/s, `--scale 6`, 25 s | Whole | First come | 50.5% | 5,112 |
| | 192 KiB, which scales to 512 | First come | 51.6%; 57.3% | 3,310; 3,129 |
| | 48 KiB, which scales to 128 | First come | 100%; 100% | 1,180; 1,360 |
| 165 MB/s, `--scale 6`, 50 s | 48 KiB | First come | 69.2%; 67.6% | 9,896; 9,765 |
| | **48 KiB** | **Longest backlog** | 100%; 98.1% | 918; 1,909 |

The first three rows are from a host that withheld a fifth of the CPU time, and the others from a machine with a load average of 20 to 200. The last two used the dev profile.
Two runs on the real disk of that host, with 512 KiB and the longest backlog first, were 87% and 83% on time.

Both parts are needed, which is why each of the two earlier schedulers failed alone. Small parts move the deficit from the WAL to the segments. But a replica has one write at a time, so the hot
shards then fall behind first, and pause at 32 segments: after 30 s in the table's seventh row. So a replica writes nothing while another has three times its backlog, and the cold shards' memory
takes the deficit too. Neither rule measures the device.

With 128 KiB and the longest backlog first, on the real disk of an idle machine (`31f227f8` before its last rebase, with the writes logged, and not alternated with another version):

| Worst stream on time | p50, p99 in ms | Refused | Elections | Per CPU-second | Bytes per transfer |
|---|---|---|---|---|---|
| 99.75% | 208, 885 | 0.07% | 23 | 445,000 | 228 |
| 100% | 120, 889 | None | 12 | 447,000 | 222 |
| 100% | 140, 1,073 | None | 12 | 437,000 | 219 |

The device slowed in each, to a mean of 8 to 10 ms per write of the WAL. The first run stayed slow from 15 s to 45 s, like a run of `6731f75a` that was 96.4% on time with a p99 of 2,146 ms.

**This absorbs a deficit, and does not raise the rate that a device sustains.** Snapshots wait for their replicas' segments meanwhile, so the WAL exceeds its limit and a restart takes longer.
A segment takes 23 writes instead of one, which costs operations on a volume that is limited by those. That was not measured.

## Against 0.3.0 on a slower host

`7adcc3c4` then alternated with `546154a` on another host, with the seeds 8201 to 8203. Neither version sustained a run, no run had a violation, and **0.4.0 was far worse in each pair.**

| Version | Worst stream on time | Its p99, ms | Credited per second | Resumed after the kill, ms | Elections | CPU-seconds that the host withheld |
|---|---|---|---|---|---|---|
| 0.3.0 | 95.3%, 90.9%, 95.2% | 1,557, 2,040, 1,745 | 2.37, 2.33, 2.37 million | 346, 1,415, 110 | 125, 183, 62 | 54, 40, 41 |
| 0.4.0 | 50.1%, 59.1%, 78.0% | 4,260, 3,867, 9,962 | 1.94, 2.08, 2.03 million | 2,120, 4,042, 6,084 | 12, 13, 11 | 400, 180, 159 |

The host withheld more during every run of 0.4.0, so that may be an effect as well as a cause. The first suspect is the parts of 128 KiB (`6bd16d09`, `31f227f8`): a replica has one write in flight,
so its bandwidth falls as the device's latency rises. That is a guess. The three good runs above were not alternated, and do not show that the change helps on every host.

## Small parts on a disk with a high latency

The guess was right. At `--scale 16`, a hot replica fills a segment of 2.9 MB every 0.27 s, and a node needs about 48 MB/s for segments. With 8 ms per operation, three threads that write 128 KiB each have at most 49 MB/s, and
checkpoints share them. Segments got 150 of the 280 MB/s that they needed, the hot replicas reached 32 of them, and stopped applying. By the same count, a catch-up wrote 14 MB/s, a third of what its shards grew by.

A preloaded library, now `workloads/slow-disk.sh`, modeled the device on top of a loop device in memory. Each row is **one run** of six nodes on 12 cores of one shared 32-core machine, at `--scale 16` with 4 million accounts and the kill. None had a violation.

| Modeled device, length | Nodes | Worst stream on time | Its p50; p99, ms | Resumed, ms | Writes/s | Syncs/s | Bytes per transfer during the load |
|---|---|---|---|---|---|---|---|
| 8 ms per write and sync, 30 s | 0.3.0 | 99.9% | 315; 852 | 490 | 1,454 | 522 | 210 |
| | `764e4b9e` | **80.1%** | 461; 6,128 | 598 | 2,180 | 394 | 174 |
| | `c7ab0f7c` | 99.5% | 494; 1,057 | 587 | 2,228 | 421 | 181 |
| One queue of 470 MB/s, 30 s | 0.3.0 | 81.0% | 791; 1,860 | 1,257 | 1,310 | 372 | 201 |
| | `c7ab0f7c` | 100% | 442; 967 | 448 | 2,759 | 535 | 184 |
| The same, 55 s | 0.3.0 | 79.4% | 506; 1,729 | 992 | 1,405 | 405 | 195 |
| | `764e4b9e` | 86.2% | 420; 2,474 | 471 | 3,095 | 596 | 195 |
| | `c7ab0f7c` | 84.2% | 598; 2,703 | 1,599 | 2,443 | 436 | 193 |

Fewer bytes per transfer only mean a backlog in memory. The need is still 220, so 470 MB/s sustain 2.1 million transfers/s with any schedule.

**The change** keeps the small parts only for segments and checkpoints, and only until a replica of the node has 16 segments waiting. All other files, and these from then on, use parts of 4 MiB. A node cannot tell a long queue
from a high latency, but its backlog shows that small parts no longer suffice in either case. The cost is that a short bandwidth shows sooner: after 21 s instead of 27 s in the last two rows. In return no replica stops,
and the merchants were 98.9% on time instead of 91.5%.

| Also tried | Result |
|---|---|
| Large parts only, as in 0.3.0 | With a short bandwidth, it gives up the gain of the small ones: 25% on time against 78%, at `--scale 8` |
| Doubling the part with every second or fourth waiting segment | No gain was visible, and it leaves the small parts sooner |
| An admission target of 1 s instead of 500 ms | No gain, in the simulator or on real nodes |
| A seal takes the whole queue, or follows it | A seal is a barrier and has at most 65,536 transfers, which limits a shard once a commit takes a block. In the simulator that shows only when the latency alone misses the deadline: 12% on time became 36% and 33% |
| A cgroup's limit on the loop device | It grants its bytes in bursts, so small parts give the WAL no priority. At 480 MB/s, 0.3.0 was 83% on time and small parts 74%, on a loaded machine. The change was not run there |

The real runs of the first three rows ran three clusters at once on the 12 cores, which saturated them. Two nearly equal settings gave 78% and 29%, so those rows show little.

**What remains** is the latency of a commit. Since 0.4.0 a leader [syncs before it sends](continuity.md#syncing-before-sending), which a recovery relies on. With the waits for the running appends, a commit takes about ten
operations of the device instead of seven. The medians above differ by 1.3 to 1.6 times, so with 12 ms per operation, 0.3.0 stayed ahead even of large parts: 79% and 85% on time against 77% and 74%, also three clusters at once.
Overlapping an append's second sync with the next append would make it eight. That was not built.

## CPU time

The runs credited 431,000 to 502,000 transfers per CPU-second, against a goal of 700,000. The profile is as flat as in [cpu-per-transfer.md](cpu-per-transfer.md): copies are 10%, and
applying and deduplicating, which wait for balances in memory, about 20%.

`normal.toml` gave 37,700 at a p50 of 12.1 ms, in one profiled run. The core thread's own code was 49% of that, its system calls 16%, the client threads 21% and the WAL thread 12%. Omitting entries that hold
only acknowledgements was not built: a shard gets about 14 transfers per round there, so hardly any entry is one.
