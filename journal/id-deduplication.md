# Id deduplication

## Problem

Every transfer asks whether `(payer, id)` was ever settled, on the node's one core thread. Nearly
every answer is no. A hash set of all ids is out: at 50 million entries `hashbrown` took 1.1 GB and
paused for 1 s to resize. A key-value store took 5 to 10 µs per random key.

All figures are from `cargo bench -p bursa-storage -- ids`: batches of 1,024 against 200 segments (26
million ids), including the insertion of each id. Other work shared the machine, so runs vary by tens
of percent.

## Version 7 ids

Each segment records the time range of its ids, so a new id skips the old segments. Two things break
that naive version, and the design handles both:

- One random id, or one from a wrong clock, would widen the range to everything. So a segment has two
  indexes: ids within 10 s of their event's stamp, and the rest. The clock affects only speed. With 0.1%
  random ids the cost is 30 to 41 ns, against 24 to 40 ns with none.
- Ids arrive a little out of order, so the segment that was just written still overlaps. Its in-memory
  table is kept until no lookup needs it.

The table of an unwritten segment has a fixed size and never rehashes. A slot is 23 bits of hash and
a block number; the id itself is compared in the block.

## Random ids

| Option | ns per id | Longest batch |
|---|---|---|
| A Bloom filter per segment | Not built: at least 200 cache misses per id | |
| A bit-sliced filter per 64 segments | Not built: about 8 misses per group before all bits are ruled out | |
| Fixed tables that double up to 4 million ids (commit "Add history segments, their queries and the id index") | 980 to 1,130 | 87 to 140 ms |
| **One table in 16,384 partitions that grow separately** | 166 to 192 | 19 to 25 ms |

I expected 8 ns for each of the 12 fixed tables and got over 80. In the profile, 45% of the lookup was
the loop that touched buckets to overlap their misses, and 38% was overflow buckets that it had not
touched. A dependent miss costs over 300 ns on this virtual machine. The second version changed three
things at once, so I have no separate figures for them: one table, a real prefetch instruction, and
lookups that advance in rounds so that overflows are prefetched too.

A partition can grow only because its slots hold the bits that choose the bucket. That limits the table to
37 bits of hash, a false positive for one id in 5,000 here. The index on disk has 42 bits instead of my
first 38, at half a byte per id, so that most of those end at an index page and need no block.

## A new leader

Loading 200 segments in the first batch blocked the core for 1.0 to 1.3 s, long enough to start elections
in other groups. `prepare_id_index` loads four segments per call. That first took 2.4 s in all, because
the partitions grew step by step. Sizing the table from the known total brought it to 0.95 s, in calls of
17 ms (median) and at most 48 ms. With version 7 ids there is nothing to load.

## Beyond the cache

Nothing is evicted, since each batch needs every table and LRU would reload them all in a cycle. Indexes
that do not fit are searched on disk, each page once per batch. With about four segments outside the cache, an
id cost 1.4 to 2.2 µs. The cost is linear in the excess, but the slope is steep, and this is the weak
point of the design. The real fix is to merge indexes on disk, which gives up identical, immutable
files on all replicas. I left it, and the manual says to use version 7 ids or a larger cache.

## Batch lookups

Payroll status first used only the files, off the core thread, and read every unordered index for each
batch. Runs of a million rows took 4.1, 5.5, 7.3 and 9.1 s as history grew. `plan_lookup` now asks the
leader's tables where to look, and only the reads leave the core thread.

## Resends

I had treated a positive answer as rare enough to read from disk. At 600,000 transfers/s and 1% resends
it is 6,000 lookups a second on the core thread (payday-rate.md). The leader now keeps the blocks of its
last segments. The first version tied them to the ordered index. Covering random ids too cut the worst
p50 at 2.4 million/s from 1,376 and 762 ms to 864 and 251 ms (alternating, on a very busy machine).

In that profile a ninth of the core thread was one load: the partition's header, on which the bucket's
address depends. Prefetching the headers in a pass of their own took that function from 1,712 samples to 478.

The cost: recent segments share the cache with the random id tables, so those overflow sooner. The
benchmark's case with a 172 MiB cache lost about 10 MiB to them, and went from 2 to 13 µs per id.

## Second design: prefetches and a merged index

Everything above describes 0.1.0. Its limit was real: one shard fell from 804,000 random ids/s to 99/s
once the cache was full, and the reads on the core thread caused elections. All figures below are from a
32-core machine with a load average of 30 to 55, so they are only indicative.

### Using a prefetch later

A prefetch is stale when it returns, and an attempt may then wait seconds for a window.

| Option | Verdict |
|---|---|
| Defer single transfers inside the leader | Not built. It reorders a request, so a funded transfer can be rejected for good |
| A set of pending ids that every new record is checked against | Not built. Exact, but a hash lookup on every plain transfer |
| Prefetch again when segments have been written meanwhile | Not built. Livelocks when segments are written faster than a job returns |
| **Split the history at an event, and pin the tables after it** | Chosen. Removing the pin of waiting attempts makes the fixed seeds fail |

### The index

Pages are addressed by hash, since fence keys would be memory that grows with age. Filters are rebuilt from
the runs instead of stored, which keeps the index at 4.98 bytes per id. Followers keep filters too: that
triples their memory, but a failover reads nothing.

One read per id and logarithmic write amplification exclude each other once only the small runs have filters.
The largest run is rewritten whenever the others fill two thirds of their budget. At 10 times the cache,
merges wrote 70 to 79 bytes per id. The cost grows with the index, so it is capped at a ratio of 256.

Ids of random bytes have version 7 one time in 16, with times over 8,900 years. In one index their range would
send every honest id to the disk. I considered interval sets per run, which lose precision with each merge, and
chose a second set of runs for ids from the future.

I first meant to put a header in each run and validate it against segment digests. That needs the archive at
every start, so there is a manifest with the last digests instead.

| Per id, alternating, three runs each | 0.1.0 | Now |
|---|---|---|
| Version 7, on the shard's thread | 14 to 20 ns | 17 to 20 ns |
| Random, on the shard's thread | 99 to 140 ns | 17 ns, and about 200 ns each in lookups and merges |
| Random, beyond the cache | 8.9 to 12 µs with 172 MiB | 2.3 to 2.8 µs with 16 MiB, from the page cache |
| New leader, 200 segments of random ids | 0.7 to 1.2 s | 2 to 3 ms |

### Queue depth

I assumed that deeper is better, and began with 4 jobs of 64 reads. On three nodes at 10 times the cache that gave
96,000 to 109,000 ids/s, but the p99 of a version 7 payer rose 2.1 to 4.1 times, and that of a light payer with random
ids 4.4 to 8.8 times. `fio` beside a syncing writer showed why:

| Reads in flight | 8 | 16 | 32 | 64 | 256 |
|---|---|---|---|---|---|
| Reads per second | 46,000 | 73,000 | 98,000 | 117,000 | 108,000 |
| Median write and sync, µs | 437 | 609 | 668 | 819 | 3,760 |

Jobs now keep 12 reads in flight, and small requests have jobs of their own. On one node the two payers rose 1.1 to 3.0
and 1.0 to 3.7 times. I changed both at once, and the node count too. My first measure of the disk's limit, 64 threads, was
a third too low on the busy machine, so the benchmark uses `fio`.

**Still a miss:** at 100 times the cache, the one run raised their p99 from 10 ms to about 60 ms. I suspect the rewrite of
the 1.6 GB run, which is not paced, but have not separated it from the machine's other load. That run also counted only
10 merged bytes per id, so no rewrite finished within it, and its 24 µs per id may lack part of one.

Across a handover on three nodes at 10 times the cache, no transfer waited longer than 33 ms.

## One id in 30 million was paid twice

A test that resends 320,000 transfers after a restore failed about once in 40 runs, with one id debited again. A segment's ordered
index stores 32 of a hash's 42 bits, and the writer chose the page from those, but the reader from all 42. Unless the page count is a
power of two, about 512 hashes above each boundary were looked up one page too far. With 300 pages that is 3 ids in 100 million, so
no simulator run, with its short segments, came near it. The first guesses were a race with the index that a restore rebuilds, and the
entries in flight; a lookup on the kept directory missed the id again, which ruled both out. The test now inverts the hash function to
put ids on the boundary.

## Details as of `6731f75a`

### Id deduplication

Every id is exactly-once for ever, whatever its version. Only a stored record decides that an id is
settled; hashes only rule out. A shard's thread never reads the disk for this.

| Id | What its check costs |
|---|---|
| New, version 7, up to 10 minutes late | A probe of the memory index, on the shard's thread |
| Resent promptly | The same. Up to eight written segments of the last 1.5 s stay in memory |
| Resent, version 7, within 10 minutes | A job reads the block that the memory index names, once for all its ids, archived or not |
| Older version 7 | A job reads an index page of each segment whose time range holds it, archived or not |
| Any other, while the cache suffices | A job probes the filters of the id index. About one new id in 200 needs a page read |
| Any other, beyond the cache | A job reads one page of the id index |

**Use version 7 ids.** Any other id takes 5 bytes of local disk on each replica for good, and 4 bytes of
the history cache if it is to need no read.

### Prefetches

A request with an id that memory cannot decide waits as a whole, so its transfers stay in order, and other
requests overtake it. Jobs search the written segments for only those ids. The leader searches everything newer
when it decides a transfer, and again after any wait for a window, so it sees what was settled meanwhile.

- Jobs take ids by weighted fair queuing over each request's first payer. Requests of up to 16 ids, batches
  that need many reads, and ids that need the archive each have a queue and jobs of their own.
- Beyond 262,144 waiting ids in a queue, the request that would be served last fails with `overloaded`.
- An id that needs a damaged page or an unavailable archive, or that no job has answered in 4 s, gets `unknown`,
  and a cancel of it fails as unavailable. The rest of the request is decided, and the leader stays.

### The id index

Each replica derives the index from the unordered id indexes of its segments. It is a few immutable runs, which map
a 42-bit hash to a segment. A run is a file of 4 KiB pages, 90% full, and the hash selects the page by arithmetic.

| Offset in a page | Field |
|---|---|
| 0 | Checksum of the rest, combined with the page's number and the run's name and shape |
| 4 | Entry count, `u16` |
| 6 | 1 if entries overflow into the next page |
| 7 | The sorted entries, as one column |

Each new segment becomes a run, and a run is merged with all smaller ones once they are about as large. That
leaves about `log2(segments) / 2` runs. Merges run as background jobs in steps, and wait for free space of twice
their size. Version 7 ids that arrive more than 10 s before their time have runs of their own, so that they do
not send later ids from right clocks to the disk.

Half of the history cache (`history_cache_mib`, by default a quarter of the memory) holds Bloom filters of 16 bits per
id, on followers too. A quarter is for the memory index, and a quarter for the filters that merges build and the statement tables. When the
filters outgrow their half, `BursaHistoryCacheOutgrown` fires and the largest run loses its filter. That run is then
also rewritten before the others outgrow theirs, which keeps a lookup at one read. It is never rewritten for less
than 1/256 of its size, so past an index of about 200 times the cache, lookups take more reads instead.

`ids-SSSS-manifest` is a checksummed file that lists the runs and the digests of the last 4,096 segments. A run is
synced before the manifest names it, and removed after the manifest no longer does.

| A replica finds | It does |
|---|---|
| A file that the manifest does not name | Removes it |
| A history that is shorter or differs, after a restart or a rewind | Keeps the index up to the last segment with the same digest |
| A damaged or missing run | Rebuilds it, and meanwhile uses its intact pages. Ids that need the damaged page are searched segment by segment if the run has at most 1,024 segments, and otherwise get `unknown` |
| No manifest, or a damaged one: format 1, or a wiped node | Builds the index, and meanwhile searches the remaining segments one by one. It is handed no leadership until 32 or fewer remain, and leads only if no other can while one is archived or damaged |

A build reads only the unordered id index of each segment that has one, a fifth of its bytes. It reads all of a
segment that has version 7 ids from the future, as ids of random bytes do.

The stored hash is not keyed, so a client can construct ids that collide in it. A job's memory stays proportional to its batch, and it reads
each block with that hash once per batch, in that payer's share of the queue. Other ids skip the pages that such ids overflow into by exponential
search, and no collision causes a wrong answer. By chance, one new id in 4,400 collides with one of a billion earlier ids of its shard. It then
needs that segment, so it gets `unknown` while the segment is unreadable. Only the segment has the whole id, which tells it from a resend.
