# The archive and the segment manifest

## The problem

The normal load fills 64 small machines in about a day. A month is 4 million segments, or 63,000 per shard. Each had a
description of 120 bytes in memory, one in every snapshot, a file name in every snapshot offer, and one index read in every statement.

## The manifest

| Option | Verdict |
|---|---|
| Keep the list | 7.5 MB per replica after a month, copied on write, and 240 MB on a node with 32 replicas |
| Chunks of fixed size in the archive | Still linear, and a statement still reads every segment |
| A link from each account to its previous segment | Constant time backwards, but a write per transfer on the hot path, and statements read forwards |
| A tree with an account index in each node | Chosen. With 4.0 million synthetic segments in one shard: at most 98 entries in memory, a snapshot of 4,867 bytes, and at most 5 reads per id |

A fan-out of 64 would save one level in four, and has four times the roots to probe on each. With 16, the nodes add 3.6% to the archive at 255 segments
(30 MB on 838). Only the last option was built; the others are estimates.

Followers apply an upload before they may have written that segment, so the log carries only digests, and what is local is not replicated. Deleting only
folded segments would have needed one cursor instead of two, but leaves 15 segments per replica, 1.6 GB per node, above any limit.

## Names

A segment's own digest is a CRC-32. That tells two histories apart, but cannot say whether an object that differs is damaged, and so whether it may be
replaced. With SHA-256 in the name, an object verifies itself, and a backup can repair the archive without knowing any format. The CRC is in the
directory's name, so a replica whose log has lost the record of an upload still finds the object by listing. The alternative was to delete only what the
last snapshot knows to be archived, which costs a checkpoint per deletion.

## Reads

Planning which reads need the archive would duplicate every query. Instead a read runs without it, fails at once with `Archived`, and runs again on other
threads. The simulator found the two reads that had been left out, since a recovery then never finished.

At first a failed read was `Unavailable`, which clients resend until their timeout. A gateway holds 512 KB per waiting page, and each resend moves its
leader hint, so an outage would have slowed other callers. It is now an error that is not resent.

Wrong guess: that an id which is found in one segment needs no other. After an unnoticed rollback it can have a rejection and then a restored debit,
and seeds 14628 and 21472 got either, depending on what was archived. The debit is the answer (reconciliation.md), so a rejection decides only once every other candidate is read.

## Measurements

All on a machine with a load average of 44 to 61 on 32 cores, in the dev profile, so they are indicative only.

| Collecting a node's accounts | CPU per event, whole upload |
|---|---|
| Sort each segment's accounts, and merge | Not timed. Sorting and merging were 17% of the benchmark's profile |
| A hash table | 294 and 206 ns. Wrong guess: 18% of the profile, all cache misses |
| An array by account index, and a table for the rest | 128 and 135 ns, alternated with the row above |

| Statement on MinIO, full segments | 15 segments | 31 | 63 | 127 | 255 |
|---|---|---|---|---|---|
| Windows of 4, 16 and 64 segments and blocks | 60 ms | 83 | 77 | 101 | 101 |
| One window, shared with the unfolded segments | 55 ms | 62 | 54 | 74 | 112 |

The target of 50 ms is missed there, and met on a directory (6 to 23 ms up to 4,095 segments). One id takes four round trips and 14 ms, so a round trip was over
3 ms. A line costs two requests for the index page and two for the block, because each needs its directory entry first. Not tried: block numbers in the
lowest nodes, which would save two of the four for a larger index, and a cache of directories.

## Moving the archive, seeing an outage, and keeping secrets

At af38788 `set-archive` took a store with only the marker. Checking and refusing cannot succeed under load, since a segment is archived
every second, and pausing eviction would not cover the manifest's nodes, which exist only in the store. So the command completes the copy
itself, with the machinery of a backup: one pass that reads everything, the switch, and one pass by listing for what arrived in between. A
replica now discards the result of an upload or read-back that started under another archive, which could otherwise commit after the second pass.

An idle archive was never tried, and an error expired after 10 s while scrubs were 30 s apart. A longer lifetime would only have delayed
the recovery too. Now each node probes, and an error ends only with a success of the same kind. Reading the marker misses a store that is
full or read-only, so every fifth probe writes. It writes an object of its own: rewriting the marker just after an unmount would turn the
mount point into a valid archive. A store that fails only segments passes both probes, so a replica retries the segment that failed.

S3 repeats the request in some errors, session token included. Replacing the known secrets in the text was rejected, since it misses
encoded and truncated forms. A message is now built from the status and a fixed list of codes. `LocalFileSystem` has no option for
permissions, and the umask belongs to the whole process, so the crate writes files itself and reads them through the library.
