# Raising the payday rate

The baseline is commit `1941b88` (tag `baseline`): the first that builds, settles payday with the
kill, and passes the test that kills every node. It already had sub-block entries, columnar records
and direct I/O, so it is not a naive version. Its payday rate is 1,800,000/s (scale 12 in three runs of
three; 13 and 14 failed once each), at 360,000 to 375,000 transfers per CPU-second.

Unless said otherwise, the figures here are single 20-second runs of the payday mix on a 32-core
virtual machine that was also compiling and testing (load average 25 to 90), with the benchmark
given scheduling priority. They show directions. docs/performance.md has the alternated runs.

## Roofline

A payday transfer is 1.86 records, so 5.57 on three replicas.

| Resource | Per transfer | Hardware | Limit |
|---|---|---|---|
| Disk | 250 bytes measured: WAL, segments, snapshots | 1.06 to 1.46 GB/s, one direct writer | 4.2 to 5.8 million/s |
| Loopback | about 135 bytes, estimated from the encodings | 1.5 GB per CPU-second | 90 ns |
| TLS | the same bytes, sealed and opened | 7 GB/s | 40 ns |
| Applying, balances included | 5.57 records | 44 ns each in isolation | 245 ns |
| Segments and their indexes | 5.57 records | 56 ns each in isolation | 310 ns |
| Deduplication | one probe, on the leader | 24 to 40 ns in isolation | 30 ns |
| Quota of a merchant shard | a fifth of the load | 1,000,000 receipts/s | 5 million/s |

The CPU rows sum to 0.7 µs, or 1.4 million transfers per CPU-second. So the disk and the quota bind
first, at 4 to 5 million/s, and the aggregate CPU never does. (The disk row turned out to be the
burst rate. See "Full-length runs".)

At 3 million/s the nodes used 1.9 µs per transfer. By thread: the core 0.83, peer sockets 0.25,
segments 0.23, client sockets 0.20, the WAL 0.09, and the rest outside the sampled seconds. The gap
to 0.7 µs is building entries and answers on the leader (not in the table), cache misses on the
state of 4,032 pairs, and thread wake-ups.

## What was tried

| Change | Effect by itself |
|---|---|
| None, scale 10 | Sustained, 245,000 per CPU-second, p50 370 ms for payroll |
| Preload balances; constant-time acks; an index table for duplicates within an entry; a proportional pacer | Scale 20: 377,000 per CPU-second, not sustained. These went in together, and the scale differs |
| Entries capped at 32,768 transfers | Worse: 274,000, and nothing credited in the first second |
| Keep freed memory; prefault the working set | 274,000 to 442,000; 2.5 million credited in the first second instead of none |
| Cap raised to 131,072 | No gain that the noise would show |
| Worker threads for building and applying | Core thread from 69% to 25% busy, but 531,000 to 431,000 per CPU-second and no higher rate |

The segment writer's change from 130 to 65 ns per record landed between the third and fourth rows,
so the fourth overstates prefaulting. history-segments.md has it alone.

### Wrong guess: entries were too large

Under load one payroll entry reached half a million transfers, 32 MB of records, and the annotated
profile showed misses on data that had just been written. Capping entries made things worse: with
one entry in flight, a cap of 32,768 and a cycle of 55 ms is 600,000 transfers/s, exactly a payroll
shard's load, so it never caught up. The cap stays at 131,072, only to bound one poll, and a full
entry does not wait for the round.

### The real cause: first-touch page faults

A profile of only the first two seconds had 66% of all samples in the kernel's page zeroing. On
these virtual machines a page that the host has not backed costs seconds per GiB, against 0.2 s for
one that it has, and the guest hands freed pages back. A first microbenchmark measured the cheap
case and hid this. Turning off the allocator's purging alone did not help, since the memory was new.

A burst then feeds itself: faults slow the core, queues grow, and the queues need new pages. So a
node touches its expected working set before it serves, and never returns memory. The costs: a node
with 32 large replicas holds 1 GiB from the start, its start takes longer, and that CPU time falls
outside what `bench` counts. The load generator prefaults its outcome log too.

### The pacer

The first pacer lengthened the interval by a quarter whenever the core was over 45% busy. Work per
record does not shrink with the interval, so any loaded node ended at the 100 ms maximum and gained
nothing. The interval is now a linear function of the load. Large clusters need a higher floor,
since tunnels and syncs use CPU that the core thread cannot see (transport.md).

### Worker threads

With 6 nodes, two of them happen to hold a replica of all four hot shards, and their core threads
were the busiest. Applying and building touch only one replica, so they can run side by side while
the node stays a sequential state machine. Alternating at scale 23, the worst stream's on-time
fraction was 0.80 and 0.81 without workers, and 0.89 and 0.44 with four. The core thread was not
the only limit, and the workers' spinning and cache migration cost CPU. They stay behind
`worker_threads`, off.

## Full-length runs

The 20-second runs misled. They sustained 3 million/s with the kill, at 531,000 per CPU-second, but
they write about 15 GB, which the host's cache absorbs. A raw test of 30 GB ran at 1.9 GB/s for the
first 13 GB, at 410 MB/s for the next 22 s, and then fast again. At 260 bytes per transfer, 410 MB/s
is 1.6 million/s, and only the cache lets a 60-second run exceed that.

The first suspect was snapshots, since runs fell behind at about 26 s and again at 48 s. But at scale
20 the busiest nodes reach their first snapshots much earlier, and on another machine the same scale
passed 26 s unharmed. The disk's write latency explained it: it rose from 0.3 ms to 2 to 14 ms in
every failed run that was sampled. The second slowdown coincides with the restarted node's catch-up,
which adds to the writes.

| Machine | Commit | Scale | Worst stream on time, each run |
|---|---|---|---|
| Idle, first | baseline | 5, 6, 7, 9, 11 | passed, once each |
| | baseline | 8 | 91%: a stall in the first seconds after the build, the page faults above |
| | baseline | 12 | 100% four times |
| | baseline | 13, 14 | 75%, 95% |
| | `54ae6d0` | 13, 14, 16, 20 | 99.99%, 74%, 84%, 29% |
| | `fa445a6` | 14, 16 | 97%, 51% |
| | `8f6a2c7` | 12 | 100%, 100%, 95% |
| | `8f6a2c7` | 13 | 88%, 99.0%, 100% |
| Second | baseline | 12 | 58%, 54%, with over 200 elections each |
| | baseline | 16 | 11%, and one violation whose text was not kept |
| | `8f6a2c7` | 17 | 99.99%, 5%, 73% |
| | `8f6a2c7` | 20 | 80%: on schedule for 48 s, then not after the restart |

So none of the CPU work raised the rate where the disk binds: both commits write the same bytes. What
it bought is a third of the latency, and no storm of elections under overload. In the two failed runs
at scale 17 the same binary used 20% and 33% more CPU time than in the one that passed, and one
fell behind from its first second. That suggests a slower host, and that the two busiest core threads
are the next limit, but neither was confirmed.

## Not built

- **Writing a block once.** The WAL and the segments each hold every record. Making the log the
  history would remove about 40% of the disk traffic, and is the next step, since the disk binds
  first. It needs per-shard log files in place of one shared WAL, so more syncs per round.
- **Catch-up that yields to the WAL.** A restarted node fetches at full speed, just when the disk
  has the least to spare.
- **Moving replicas by load.** Only leaderships move, so hot followers can share a node.
- **Columns on the client protocol.** Decoding transfers is 2% of the nodes' CPU.
