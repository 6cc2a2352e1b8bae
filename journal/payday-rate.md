# Raising the payday rate

The baseline is commit `1941b88` (tag `baseline`): the first that builds, settles payday with the
kill, and passes the test that kills every node. It already had sub-block entries, columnar records
and direct I/O, so it is not a naive version. Its payday rate is 1,800,000/s (scale 12 in three runs of
three; 13 and 14 failed once each), at 360,000 to 375,000 transfers per CPU-second.

Unless said otherwise, the figures here are single 20-second runs of the payday mix on a 32-core
virtual machine that was also compiling and testing (load average 25 to 90), with the benchmark
given scheduling priority. They show directions. past-measurements.md has the alternated runs.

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
so the fourth overstates prefaulting. history-segments.md has it alone. page-faults.md, pacing.md and
shard-threads.md have the other rows.

### Wrong guess: entries were too large

Under load one payroll entry reached half a million transfers, 32 MB of records, and the annotated
profile showed misses on data that had just been written. Capping entries made things worse: with
one entry in flight, a cap of 32,768 and a cycle of 55 ms is 600,000 transfers/s, exactly a payroll
shard's load, so it never caught up. The cap stays at 131,072, only to bound one poll, and a full
entry does not wait for the round.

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

## Second round: the disk was only half of it

I had blamed the disk's write rate alone. But a failing run at scale 20 also *read* 30 MB/s, and while
it collapsed its busiest core threads fell from 80% to 55% busy. They were waiting. A payroll shard
fills a segment every 0.2 s, 1% of its ids are resent within 0.5 s, and segments bypass the page cache.
So most resends were answered by blocking reads on the core thread, and any rise in disk latency
stopped the whole node.

Each row adds to those above it. Runs of 12 s at 3 million/s without the kill, once each, while other
work used up to 12 cores:

| Change | Worst stream's p50 | Per CPU-second | Written | Kept |
|---|---|---|---|---|
| None (two runs) | 725 ms | 431,000, 446,000 | 700 to 800 MB/s | |
| Blocks are encoded as they fill, recent segments stay in memory, entries apply 64 records at a time | 186 ms | 409,000 | | Yes |
| A shard with 8,192 or 4,096 queued records does not wait for the round | 105, 110 ms | 400,000, 396,000 | | No |
| Records as columns, one packing loop per width, smaller encodings (history-segments.md) | 148 ms | 422,000 | 620 to 640 MB/s | Yes |
| Fixed rounds of 25, 50 and 100 ms | 96, 196, 379 ms | 464,000, 539,000, 595,000 | | No |
| Rounds follow the log's rate; pair queues are prefetched; resent transfers no longer cause a sort | 151 ms | 452,000 | | Yes |
| Fat LTO and one codegen unit, three alternating runs | | 487,000 against 465,000 to 492,000 | | No: a 5-minute build |

The rows without a profiler attached (fixed rounds and LTO) are not strictly comparable with the others.

**Wrong guess: cheaper records would raise the rate per CPU-second.** They barely did. The pacer saw an
idler core thread and shortened the rounds, and wake-ups and pair messages took what was saved. The
fixed intervals showed it: 25 ms on every node beat the adaptive interval in CPU *and* latency. So the
interval now also grows by 1 ms per MB/s of log above 8 MB/s, up to 40 ms. (It now counts records;
see pacing.md.)

**Wrong guess: decoding a row at a time is fine once it is in the cache.** It cost 36 ns per record,
against 15 ns for the whole-entry loop before it, since seven columns' state does not fit in registers.

Full runs at scale 20, with the kill:

| Change | Result |
|---|---|
| The above | 89% on time. The disk slowed to 510 MB/s during the catch-up |
| 32 unwritten segments instead of 8; catch-up limited to 1 MiB per WAL append latency | 100%, but **invalid**: the restarted node fetched only 11 MB/s and never caught up. It had nothing to append, so presumably one slow sample from its start stayed the estimate |
| 32 segments; one fetched segment written at a time | 100%, and the restarted node led its shards again before the end |

The last design needs no estimate: its own write is the measurement. The disk was also faster in the
last two runs, so they do not show how much either change gains.

### Roofline now

| Limit | Transfers/s |
|---|---|
| Disk at 217 bytes per transfer: 400 to 600 MB/s once the host's cache is full | 1.8 to 2.8 million |
| The same disk for the first 13 to 35 GB, by machine | over 4.2 million |
| Quota of a merchant shard, with nothing left to recover from a failover | 5 million |
| CPU at 2 µs per transfer and 0.7 µs in the load generator, on 32 cores | 12 million |

A 60-second run therefore passes or fails with the size of the host's cache. On a third machine, whose
disk fell to 300 to 450 MB/s after 15 to 20 GB, `fd7a966` failed scale 20 three times (42%, 53% and 59% on
time). The baseline had 4% twice there and aborted once. One of its runs reported 14 violations, with 166
elections; those that were kept were P4 by one block. That commit predates the P4 fixes of promise-check.md.

## Not built

- **Writing a block once** (write-once.md).
- **Dictionaries or two widths per column**, for hot accounts and small amounts. An estimated 4 to 7% of
  the bytes, much of it only because the workload's hot accounts have the lowest ids.
- **Moving replicas by load.** Nodes 1 and 2 hold all four hot shards and lead both payroll shards.
  Moving leaders cannot fix that once a node is down, and copying a hot shard at its peak adds disk
  writes. The workers cover it.
- **Skipping the leader's balance overlay** when a payer's balance exceeds all debits of the entry. It is
  nearly half of building an entry, but the shortcut would apply only to the benchmark's huge balances.
