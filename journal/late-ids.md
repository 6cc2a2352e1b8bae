# Late ids

## Problem

After a surge or a pause, a payroll shard stayed slow at a rate that it otherwise held. Resends reorder ids, which
widened the time range of every segment. Each id then probed every overlapping segment: a table for 10 s, and after
that index pages on disk or in the archive. So overload made ids dearer, which prolonged it. A follower had no tables,
so a new leader started on the slow path.

A prototype added tables partitioned by the id's own time beside the per-segment ones. It raised goodput after an 8 s
pause from 1.0 to 1.4 M/s to 3.5 to 3.8 M/s, but had no memory bound, ran only on a leader, still sent every late id
through a job, and mapped an id only to its segment.

## Design

| Question | Options | Choice |
|---|---|---|
| Beside the per-segment tables, or instead | Beside costs a second insertion per id | Instead. Ids without a usable time go to overflow tables of the same type, which live as long as their blocks are in memory |
| Slot | 64 bits with the whole hash can resize, at about 12 bytes per id. 32 bits cannot, at about 7 | 32 bits: 20 of fingerprint, and 12 that index the table's list of blocks. Two earlier partitions predict the size, and a full table gets a successor |
| Value | A segment needs an index page and then the block | The block. A resent batch reads 0.004 pages per id |
| Partition width | Adaptive boundaries suit quiet shards, but one id 9 s ahead would put 9 s of a hot shard into one partition | 64 ms, in a sorted vector. I did not measure other widths |
| Followers | Building at promotion reads up to 18 million ids, from the archive if local history is short | Every replica inserts as it applies |
| Expiry | By the event's stamp, a clock that jumps ahead would empty the index for good | By monotonic age, and by a share of the cache |
| Sharing the cache | First come starves a shard that becomes hot later. Equal shares waste most of it | Above the limit, every index shrinks in proportion to its size |
| Ids far ahead | A partition each would be unbounded | Overflow tables, and then the merged index. Their exact times are kept, up to 1,024, so that other ids skip its filters |

Dropping a partition whose blocks are still unwritten or pinned would lose ids. I first meant to keep such partitions,
but a shard with 15 transfers/s fills a segment in 2.4 hours, and would hold 131,072 tables. Their ids move to an
overflow table instead.

## Measurements

`cargo bench -p bursa-storage -- late`: one replica follows a shard of 30,000 ids/s for 10.5 minutes, and then checks
ids as a leader. CPU time per id for the check, lookups, append, segment and merges; three alternating runs on a
pinned core. The machine's load average was 90 to 120, so differences under a third mean nothing.

| Ids | 0.2.0, ns | Page reads | Now, ns | Page reads |
|---|---|---|---|---|
| Fresh | 85, 91, 92 | 0 | 89, 85, 90 | 0 |
| 3 s late | 83, 88, 113 | 0 | 92, 76, 103 | 0 |
| 30 s late | 899, 925, 1,161 | 0.55 | 215, 343, 431 | 0 |
| 10 minutes late | 952, 985, 1,020 | 0.51 | 247, 265, 340 | 0 |
| Each late by a random time | 5,821, 5,902, 6,319 | 0.93 | 753, 686, 956 | 0 |
| Resent batches of the last 10 minutes | 2,583, 2,590, 2,545 | 0.58 | 404, 367, 423 | 0.004 |
| Fresh, after three odd times | 123, 122, 138 | 0 | 104, 100, 112 | 0 |

The index took 130 MiB. In `hot_leader`, the best of five alternating runs built a transfer in 92 ns before and 83 ns
after, and applied it in 40 and 41 ns; the worst were 177 and 113, and 73 and 52. Other changes to the ledger had landed
in between. A follower now pays for an insertion, which I did not measure apart: it is within the append's 22 to 34 ns.

By themselves:

| Change | Gain |
|---|---|
| The index | Lookups of late ids fall from 730 to 5,970 ns to under 4 |
| Exact early times instead of their range | The check of a fresh id after three odd ones fell from 51 ns to 16 to 19. Two times had spanned a century |
| Joining a block with many resent ids at once; searching only a request's unresolved ids | Not measured apart |

`one-payroll.toml` at 1.5 M/s with an 8 s pause, on three nodes, at a load average of 130 to 195. The generator itself was
starved, in one run for so long that the pause lasted about 20 s. No run was on time, and this needs repeating on a quiet machine:

| Three alternating runs | Credited of 42 million | Credited per CPU-second |
|---|---|---|
| 0.2.0 | 22.2, 23.6 and 25.5 million | 319,000, 445,000, 328,000 |
| With only this change | 42.0, 5.9 (the long pause) and 33.0 million | 852,000, 350,000, 580,000 |

## What remains

- **A late id still costs 2.5 to 4 times a fresh one within storage,** and 8 to 11 times if each has another age. Most of the first
  is the merged index, which takes every id that is over 10 s late on every replica. Calling such ids ordered would save that,
  but widen the segments' ranges for ids beyond the window, and change the format. A whole transfer takes 1,840 ns of CPU at
  2.4 M/s and 30,000 ns at 150,000/s, so three replicas' extra 500 to 750 ns is a factor of 1.3 to 1.4 and of 1.03. That is
  arithmetic: the generator cannot send late new ids.
- **The window is not rebuilt after a restart or a snapshot.** For ten minutes, ids older than that take the old path on that
  replica, which slows only their senders.
- **Random ids may cost the shard's thread more.** The `ids` benchmark gave 38 and 48 ns against 28, in wall time at a load average over 120, where
  version 7 ids varied from 24 to 55. It needs a quiet machine.
- A resend whose block is archived needs the archive.

## New ids during an archive outage

The outage check had been made to date its ids 9 s ahead. The cause was ids up to 10 s ahead, which count as ordered, so an
archived segment's range held the ids to come. The memory index hides that on a running replica, but not after a restart.
Delaying eviction would not help a wiped node, which fetches nothing that is archived. So the upload waits until the range has passed.

## Details as of `6731f75a`

### The memory index

Every replica, so also a follower that becomes leader, maps the version 7 ids of the last 10.5 minutes to their blocks.
The tables are partitioned by the time in the id, 64 ms each, so a late id probes one table as a fresh one does.

- It takes about 7.5 bytes per id: 130 MiB for a shard with 30,000 transfers/s.
- A node's indexes share a quarter of the history cache, and at most 1 GiB. Beyond that each drops its oldest partitions, in proportion to
  its size. The last second of ids and the segments that are in memory are kept regardless.
- An id outside the window, or more than 10 s ahead, widens no range that other ids probe.
- The index is not stored. After a restart or a snapshot from the leader, its window starts at the last written segment.
- Its hash has a secret key, drawn at each start, so a client cannot choose ids that collide in it.
- About one new id in 100,000 matches a 20-bit fingerprint by chance, and needs that block.

An id that is settled more than 10 s late is also added to the id index, as a random one is.
