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
catch-up. Of 12 lengths of history, 12 pass with eager builds, 4 if those charge nothing, 3 with the waiting, and 3 without any index. The catch-up's pacing has to be fixed first.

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
