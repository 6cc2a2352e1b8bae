# The statement index

## Problem

A page of an ordinary account's newest 20 lines took 2,400 µs of a node's CPU. It scanned the open segment, value by value, and then
read an index page of each older segment and a block per line. The target is 120,000 pages/s beside 200,000 transfers/s, so about
10 µs for storage, and at most 3 device reads. The batch payday must not pay for it.

All figures are from `examples/statements` in the dev profile, on a machine with a load average of 40 to 100. They vary by a factor of
1.5 between runs, and are CPU time. "Reads" are read calls after the page cache was emptied. The history is ten times the cache. A third of the
traffic follows Zipf's law, and every answer is checked.

## Written segments

160 segments, 62,500 accounts, two runs of the example:

| Option | Warm page | Reads | Cost per event and replica | Verdict |
|---|---|---|---|---|
| A filter per segment. The segments' account index already is an exact one | 341 to 425 µs | 78 | None beyond today's 148 to 176 ns | The fallback |
| The same on a hot shard; with 625,000 accounts in 240 segments | 1,548; 1,942 µs | 228; 258 | | It grows with the distance between lines |
| A chain per account, modeled by reading known event indexes | 340 to 418 µs | 33, or about 17 with the directories cached | 3 to 59 ns for the heads alone, and a new segment format | Rejected: a read per line |
| Runs with each account's newest 32 events | **6.9 to 9.9 µs** | **1.7, at most 3 by construction** | 284 ns and 31 written bytes in batches of 16 segments; 660 to 745 ns and 135 bytes one by one | Built |
| The same on a hot shard; with 625,000 accounts | 7.3; 13.8 µs | 2.5; 2.6 | 87 and 221 ns; 642 and 1,631 ns | |
| The same with every segment archived | 9.6 to 10.6 µs | 1.6, and no request to the store | | |

The chain was not built. Its model opens the segment and derives the block's sequences for each line, so a real one might be twice as fast. It
would still read 20 blocks. A cold page costs 100 to 250 µs of CPU in this virtual machine, so the page cache has to hold the runs at the full rate.
That is why runs are written through it, unlike every other file.

Rows are self-contained, with byte-length values, so that a merge copies them. They take 36 bytes, where the segments' columns take 26. Columns were not tried.

Keeping all lines in the runs would make old pages cheap too, but would double the history and grow with its age. A group lists
the segments of its older events instead, in at most 128 ranges. For a sixth page that took the reads from 32 to 20 on the hot shard, and from 63 to 53
with 625,000 accounts. It gained nothing for an account that is in most segments (81 and 84). Such a page still costs 100 to 500 µs.

## The open segment

| Option | Verdict |
|---|---|
| Scan with vectorized unpacking | Kept as the fallback. A page took 64 µs instead of 6 when a cache of 31 MiB left a part of the segment without a table |
| Event offsets per account, and decode each line from its block | Not built. One line from a block costs 3 to 5 µs, as the lookup by id shows |
| Rows per account, built by the appends | Rejected: every replica of every flood would pay |
| Rows per account, built by the queries under a lock | Built. The busiest account's page takes 1.4 to 2 µs, and an append gains one comparison |

## When to build

A batch payday transfer is 1.7 events on three replicas. Even at the batch price the index would add more than half to its 2,160 ns, so it cannot run
during a flood. A node defers builds above 260,000 events/s, unless queries or an eviction need them. In a prefill of 9 million transfers on three
nodes no run was written. The catch-up after the restart then took 7 s, and 5.9 CPU-seconds per node for 16.8 million events. **That work is postponed, not saved,**
and a measurement that ends with its flood does not see it.

Single segments cost over twice as much per event, so a shard that nobody reads could wait for 8 segments or for a pause. I built that and left it out.
It failed `near_peak_load_transfers_are_on_time_beside_a_long_catch_up`, which passes only because builds charge the bulk budget and so slow the
catch-up. Of 12 lengths of history, 12 pass with eager builds, 4 if those charge nothing, 3 with the waiting, and 3 without any index. The catch-up's pacing has [since been fixed](bulk-transfer.md#queued-requests), and the waiting was not tried again.

The first build took 500 to 700 ns per event, against my estimate of 45. I had counted instructions, but each row was three dependent cache misses: the
hash table, the account's list, and the row itself when it is gathered. Separate loops with prefetches took the insertion to about 400 ns, and prefetching the lists
of the gather to 285, each compared under a different load.

## No manifest

The id index lists its runs in a file. Here each run carries the digests of its last segments and of its predecessor's last, and one stateless function
selects the chain after every change. It covers a crash in the middle of a replacement, a restart from an older snapshot, a rewind and damage alike.
A first draft would have dropped a run that is ahead of the snapshot, and so lost the oldest run at most restarts. A run is now valid for a prefix.

Page checksums are in the footer, not in the pages, so no stale page of an earlier file with the same name can pass.

## Lookups by id

An id in memory takes 3.4 to 5.8 µs, and `find_in_memory` lets the caller skip the job. An old one took 30 µs and 4 reads, and two more for each further segment
whose time range holds it, which after a bulk load is many. Trying the payer's rows first takes 10 to 14 µs and 2 to 3 reads for the newest twentieth of the history.
It adds up to 3 reads where it misses: 6 on average in the oldest half. Status reads mostly name recent transfers, so it stays.

## A test that the extra jobs tripped

`a_surge_beyond_the_links_ends` failed once the jobs ran, with 40,496 transfers in its worst second against a limit of 40,500. Each job draws its latency from
the simulator's one generator. Over 24 timing seeds the worst second had a mean of about 42,300 with and without the jobs, and a deviation of about 800, so the index does not slow
it. The test was left as it is, and passed again after unrelated changes to the core.

## Open

- A new replica does not index the archive, so its pages of quiet accounts read the archive until those have 20 newer lines.
- One damaged page drops its whole run, with the rows of evicted segments.

## Details as of `6731f75a`

### Overview

A statement page reads an account's events, which lie in as many blocks of the history as there are lines.
So each replica derives an index that keeps every account's newest events together. The index is not replicated, backed up or
archived. A page is the same with or without it, and it can always be deleted.

| A page needs | It reads |
|---|---|
| Events in memory | A table |
| The account's newest 32 events in written segments, archived or not | One page of each of at most three runs |
| Older events | The segments that the run lists for the account: an index page of each, and a block per line |
| Segments that no run has | An index page of each local one, or the archive's manifest, and a block per line |

A lookup of a transfer that memory cannot answer also tries the payer's rows first, unless the shard has had a hold or a recovery.

### Tables

A table has the encoded events of one segment in memory, by account. Queries build it, at most 32 blocks each, and scan the rest. So
a shard whose statements are not read spends nothing on it. Up to four written segments keep their tables until a run has them.

A full table takes about 8 MB. A node's tables share an eighth of the history cache. Beyond that a page scans the remaining blocks,
which can take hundreds of microseconds.

### Runs

A run, `statements-SSSS-NNNNNNNN`, is an immutable file for consecutive segments of shard S. Each account has one *group* in it: its
newest 32 events as rows of about 36 bytes, and up to 128 ranges of the segments with its other events. So a run takes at most about
1.5 KB per account, plus the details of its rows, at any age of the ledger.

| Part | Contents |
|---|---|
| Pages | Whole groups, sorted by account. A page ends after 2 KiB |
| Footer | The range of segments, the digests of the last 1,024 and of the one before the first, and each page's first account, end and checksum |
| Trailer | The version (`u32`), the footer's length (`u64`) and checksum, and a checksum of those |

The footers stay in memory, and take about 1% of the runs' size. Runs are written and read through the page cache, and a node keeps up to 256 open.

A build reads up to 16 new segments, and merges them with the newest runs so that at most three remain. A node runs two builds at a
time, each with about 100 MB of memory, in steps of 16 MiB. A build needs free space of twice the shard's runs and new rows.

| The segments that no run has | Are indexed |
|---|---|
| 64 queries have needed them, an eviction waits for the oldest, or there are 512 | At once |
| Otherwise | Once the node writes at most 260,000 events/s, at the pace of other bulk work |

So a flood of writes does not pay for the index while it lasts, and pages are slower until the index has caught up.
`bursa_unindexed_segments` shows the backlog.

### Restarts and damage

No file lists the runs. A replica uses those whose digests prove that they were built from its history.

| A replica finds | It does |
|---|---|
| A run that is ahead of its snapshot | Uses the part that its log has reached again |
| A history that differs, after a recovery | Uses the common part, and drops the rest at the next build |
| An incomplete or replaced run, or one of another version | Removes it |
| A damaged or missing page | Answers from the segments, and rebuilds that run and the newer ones |
| A full disk | Removes the runs, unless they have evicted segments |
| A build that fails or lacks space | Retries, and meanwhile lets evictions proceed |

A rebuild reads only local segments, and only the last 1,024. So on a new replica, after an upgrade, or after an eviction has passed the
index, the runs start there. A page of an account with too few lines since then also searches the older history. The scrubber does not read runs.

### Measuring

```sh
cargo run --release -p bursa-storage --example statements -- [SEGMENTS] [ACCOUNTS] [hot]
```

It builds one shard's history of ten times its cache, checks every answer, and prints the CPU time and the device reads of pages and lookups, also with
every segment archived, and what the index costs per event.
