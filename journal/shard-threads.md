# Giving a hot shard its own core

Payday on six 8-core machines held at 4.05 million/s and failed at 6 million, with the busiest node on about two
cores. Figures are single runs on hosts with other tenants, unless they say otherwise.

## First design: fork and join

With 6 nodes, two of them happen to hold a replica of all four hot shards, and their core threads
were the busiest. Applying and building touch only one replica, so they can run side by side while
the node stays a sequential state machine. Alternating at scale 23, the worst stream's on-time
fraction was 0.80 and 0.81 without workers, and 0.89 and 0.44 with four. The core thread was not
the only limit, and the workers' spinning and cache migration cost CPU. They stayed behind
`worker_threads`, off, until the second round.

With the blocking reads gone they help. They now run only while the core thread is over 65% busy, so
they cost nothing below that, and are on by default. Alternating runs of 12 s at 4.2 million/s:

| Workers | Worst stream on time | Its p50 | Per CPU-second |
|---|---|---|---|
| None | 81%, 99.98%, 100% | 1,466, 393, 416 ms | 534,000 to 577,000 |
| Four | 100% three times | 287, 262, 215 ms | 509,000 to 550,000 |

At 4.5 million/s a merchant shard gets 90% of its quota. The one run there, without workers, stalled,
went into auctions and did not recover.

The core thread waited for its workers, though. So each poll took as long as its largest step, and no packet or
WAL completion of any other shard was handled meanwhile.

## Options

| Option | For | Against |
|---|---|---|
| A thread per shard or group | No hand-over | 32 replicas per node wake 32 threads per round at low load, and share a WAL and sockets through locks |
| Several entries in flight | Overlaps building with replication | The leader would need speculative state and rollback |
| **A large step is a job** | Small steps stay on one thread. The simulator already orders jobs by seed | A shard's cycle stays serial |

Only the last was built. A job owns the executor and a copy of the node's context (replica-split.md), so there is
no lock, and inputs for that shard queue in its slot. A step is large from 48 KiB of entries; the simulator draws that
threshold, so that its small entries take the same path. A follower acknowledges an entry before it applies it.

The core also moved onto the thread of the peer sockets. That saves two wake-ups per packet, and took normal
traffic from 37,000 to 49,000 transfers per CPU-second at equal rounds.

## What went wrong

- The simulator's observer skipped replicas while a job had them. With a threshold that any entry passed, it
  never saw some of them, and two seeds failed for no fault of the node. The size now comes from the last ledger entry.
- The first version was less efficient than the release at 4.05 million/s: 390,000 to 409,000 transfers per
  CPU-second against 587,000. Many more, smaller WAL appends were one cause (pacing.md).

## Result and the next limit

Payday for 12 s without the kill, on six machines, with a quota of 1,500,000:

| Transfers/s | First version | With cheaper entries (hot-leader.md) and gathered appends |
|---|---|---|
| 4,050,000 | Held, worst p99 217 to 235 ms | |
| 6,600,000 | Held once with a p99 of 1.39 s, failed once | Held, p99 481 ms, 600,000 per CPU-second |
| 8,400,000 | | Failed: payroll 26% on time, bystanders 97%, no violation |

Short runs mislead again. With 60 s and the kill, 4.05 million/s held, and 4.95, 5.25 and 6 million/s failed. The last
fell behind at 20 s, before the kill. The one at 5.25 did so at 40 s, as stolen time rose from 0.2 to 1.2 cores on both
busy nodes; disk latency stayed under 1 ms. **So the threads have not raised the payday rate yet.**

At 8.4 million/s the busiest node used 3.7 of its 8 cores. The limit is the payroll leader's cycle: build, replicate,
apply. It took 250 to 330, 240 to 270 and 93 ns per transfer before hot-leader.md halved the first. Ten million/s
needs 500 ns for all three with nothing to spare, so the next step is a second entry in flight.

Goodput falls under that overload instead of staying level, and transfers wait for up to 15 s instead of being refused.
page-faults.md has one suspect. Another is the id check: in the run at 6 million/s, prefetch jobs took 1.8 cores of a
node once it was seconds behind, since late ids fall into the time ranges of many written segments.
