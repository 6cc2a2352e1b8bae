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

## Details as of `6731f75a`

### History

Segment `k` holds events `k * 131072` up to the next segment, and is identical on every replica.
Newer events stay in memory as encoded blocks, and are saved with the shard's snapshot. The snapshot
also describes each local segment: its size, a digest, and the entry count and id range of each index. A
replica pauses while 32 of its segments wait for the disk.

A segment is a checksummed file whose payload is a sequence of pages:

| Part | Contents |
|---|---|
| 512 blocks | 256 events each, one bit-packed column per field, with the stamps run-length encoded |
| Ordered id index | Settled version 7 ids whose time is within 10 s of their event |
| Unordered id index | All other settled ids |
| Account index | Accounts whose balance changed |
| Page directory | Offset, length and checksum of each page (`u32` each) |

A column stores a base and each value's distance from it, less the longest run of bits that all values
share. A block has one of two encodings:

| Encoding | First byte | Difference |
|---|---|---|
| Plain | The lowest code of its record kinds | |
| Paired | `0x7F`, then the shard count and the number of pairs | A credit's accounts are swapped, and only the first sequence of each pair is stored. Used whenever each pair's sequences are consecutive |

If a record of a block has a reference, a code, a `refund_of` or a leg position, the block starts with `0x7E` and the list of those
details by offset, and either encoding follows. Any other block has the same bytes in every release. A log entry of format 4 ends with
such a list in the same way, and a ledger snapshot of format 6 has the details of its outboxes and backlogs. From log format 4 and snapshot
format 6 on, a payment with a version 8 id has details that mark it as no payroll row, unless it is one.

A transaction is one record for each source of each posting, all under one id. The id indexes list a later payer's record under the first payer too, and under
its own payer for refunds. The id indexes list a refund under its own id and under its original's. No total
is stored: the leader asks the payer's shard for the original, sums the earlier refunds in a job, and keeps both only while a refund of it is
undecided. For the index, the original's id is a late one, so a refund takes 5 more bytes of local disk for good.

An index entry is a hash and a block number. The hash is of payer and id (42 bits, of which the ordered
index keeps 32) or of the account (26 bits), and selects a page of about 256 entries.

Statements mostly bypass the account index, through the statement index.

Every page is verified when it is read. Its checksum is combined
with its number and the segment's digest, so a page from another file or offset fails too.
