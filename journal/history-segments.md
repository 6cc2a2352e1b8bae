# History segments

## Problem

Every replica stores every event: at the target rate, 17 million records a second in total. The budget
was 50 ns and 40 bytes per record, with statements and id lookups under 20 ms.

## Options

Measured before this work:

| Store | CPU per record | Bytes per record |
|---|---|---|
| redb, random keys | 10,000 ns | 2,516 |
| fjall, random keys | 5,500 ns | 211 |
| Raw records and three sorted indexes | 210 ns | 88 |
| Parquet with zstd, no index | 180 ns | 26 |

The chosen design, bit-packed columns with hash-partitioned indexes, first took 59 to 78 ns and 28 to 37 bytes.

- An index entry names a block of 256 events, not an event. That saves 8 bits, and a hot account needs
  one entry per block.
- Entries are partitioned by one counting pass and never sorted. Scanning a page costs less than reading it.
- Segment boundaries depend only on the event count, so a damaged file can be copied from any peer.
- A reader keeps no descriptor between queries. There is no cache to bound or invalidate, and a repaired
  file is used at once. Cached, a lookup in 300 files takes 2 to 3 ms, opening them included.

## Encoding speed

I estimated 45 ns and first measured 93 to 134. The figures below are CPU time per record for version 7
ids, in three alternating runs on a busy machine. "Best" is the fastest segment of a run, which is less
noisy than the mean.

| Change | Mean | Best |
|---|---|---|
| One pass per block and a branch-free indexer (not timed separately) | 137, 101, 109 | 74, 73, 80 |
| `RecordKind::to_code` without a jump table | 95, 92, 96 | 62, 72, 61 |
| A 1 MiB write buffer instead of 4 MiB: no gain, reverted | 97, 86, 114 | 77, 59, 85 |
| Columns written in whole words | 88, 90, 99 | 55, 57, 71 |

The jump table was the surprise. A `match` that looks like a cast was the hottest spot in block
encoding, because mixed kinds mispredict it.

The benchmark then said 56 ns at best, but real nodes at 1.5 million transfers a second spent 130. Their
blocks had left the cache, and the kernel zeroed 14 MB of fresh buffers for each segment. I changed the
benchmark to interleave 16 shards:

| Change | Mean | Best |
|---|---|---|
| None | 84, 72, 64 | 56, 52, 51 |
| Buffers reused per thread | 78, 70, 71 | 56, 54, 49 |
| The next block prefetched, an eighth with each column | 68, 61, 49 | 53, 48, 44 |
| Indexer state in registers: within the noise | 59, 62, 78 | 50, 44, 65 |

In one run on real nodes, the background threads now used 54% of a core for 8.4 million records a second. That
is about 65 ns, snapshots included, and still above the budget. Encoding each block as it fills would avoid the
misses and cut memory by more than half, but it moves about 20 ns per record onto the core thread, which
is the bottleneck. I did not build it then.

## Encoded in memory, and smaller

It was built later, to keep recent segments in memory for resends (payday-rate.md). Times are per record,
from profiles of real nodes on a busy machine:

| Version | Encoding a block | Indexing it, with decoding |
|---|---|---|
| Records in memory, encoded in the background | 30 ns | 15 ns |
| Encoded on the core thread, a row at a time | 22 ns | 39 ns |
| One array per field, vector instructions, one packing loop per width | 10 ns and the packing loops | 15 ns and the packing loops |

The same change cut a payday segment from about 26 to about 22 bytes per record. The parts are computed,
not measured apart:

| Change | Bits per record |
|---|---|
| Only the first sequence of each pair in a block | 16 |
| No bits that all values share: the UUID's version and variant, and the shard of own accounts | 12, in the WAL too |
| 32 hash bits instead of 42 for ordered ids, which are compared with few segments | 5 |

Each is an addition to the format, so files from before it still decode. The fixture proves that.

The microbenchmark does not show the gain that real nodes did: one run beside the test suite took 87 ns
per record for both steps, against 62 to 86 before on another machine. Its scattered page of 1,000 events
took 17 to 20 ms cached instead of 13 to 14, and each match now derives its block's sequences. Neither was
timed alternately.

## Queries

A quiet account's statement needs two dependent reads in each of 300 segments, about 0.1 ms each when cold.
They are prefetched for up to 64 segments at once, and the median is 11 to 21 ms with an empty page cache. Only
the guest's cache could be emptied, and inodes stayed cached.

The worst account is neither quiet nor hot: 1,000 events in 1,000 different blocks. Decoding only the
records whose account matches cut that page from 20 ms to 14 ms cached. Cold it takes 37 to 45 ms, which
misses the target. A page of 100 takes 4 to 6 ms.

## Tests

A model test compares every query with a list of events, across segment lengths from 1 to 10,000 and
cache sizes from zero up. Another changes each byte of a segment in turn and requires an error that names
the file. Neither found a bug. The `segment` and `history_snapshot` fuzz targets ran 196,710 and 298,644
inputs with checksums disabled, without a failure.
