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

## Details as of `6731f75a`

### When it fails

| Fault | Effect |
|---|---|
| Down or slow | Transfers continue, and history stays on the nodes' disks. A resend whose first attempt is only in the archive gets `unknown`. So does a new version 7 id that is older than the memory index and within the time range of an archived segment. An id from a right clock never is, because a segment is uploaded only once its range has passed. A read that needs it gets 503, or exit code 4. Other transfers of the same or of a merged batch wait about 250 ms, and other requests not at all. |
| Full | The same, but reads work, and archived segments are evicted. A drain of a node with segment files waits. |
| An object is damaged or missing | The requests that need its damaged pages fail in the same way, and the cluster is not `healthy`. Uploads go on. The object is uploaded again from a replica's file, a former store or a peer's store, and a node of the manifest is rebuilt from its children. Otherwise run `bursa cluster repair-archive --from BACKUP_URL`. |

Each shard's leader reads all of its objects back in turn, at 2 MiB/s per node
(`archive_scrub_mib_per_second`). `repair-archive` replaces the objects that the nodes report, up to 64 per
shard at a time. With `--all` it checks every object that the other store has. The nodes then read the whole history in the archive, and it exits with 1 if an object is missing or damaged. A
replica tells the others of an object that it cannot repair, and remembers it across a restart. `bursa status` names the
error or the object, and monitoring lists the metrics and alerts.

Each node reads the marker and looks for a new record every 2 s, and writes an object every fifth time. Above 20 nodes the interval is 0.1 s per node. A failure
of that, of an upload or of a segment's read is reported until the same request succeeds, and the cluster is `degraded` meanwhile.

Amazon's 500, 503 and 409 responses are retried four times. A ranged read times out after 4 s, and a download after 30 s without a
byte. An upload, or the read of a whole file, has 30 s and another second per 16 KiB. A node has at most 32 reads waiting for the archive, and refuses more as overloaded.

### How it works

1. The leader uploads a verified segment, and proposes its digest to the shard's log.
2. Once that is committed, each replica checks that its store has the object. One that is over its limit reads the object back, checks its
   SHA-256, and deletes its own file.
3. A read that reaches a deleted segment is run again on threads of its own, and fetches only the pages that it needs.

A replica that leaves its shard also reads back the object of each archived segment that it has, and repairs it, before it deletes its
files. So `drain-node` waits while the archive is down. One that has lost its state does so for every intact segment file. One that is
rebuilt in place deletes its former files as in step 2.

A new replica fetches no archived segment. If the shard has ids that are not version 7, it reads their
index pages from the archive, which takes longer as the history grows.

| Object | Contents |
|---|---|
| `segments/SSSS/NNNNNNNN-DIGEST/SHA256` | The payload of segment N of shard S |
| `manifests/SSSS/FIRST-LAST/SHA256` | The manifest's node for those segments |
| `markers/ID` | Identifies the store. If 0.3.0 moved the archive away, it has the lines `This Bursa archive has moved.`, `From: URL` and `To: URL`. |
| `clusters/CLUSTER/moves/N` | The record of move N, with the lines `Map version: VERSION`, `From: URL` and `To: URL`. The highest N names the store that gets the uploads. |
| `clusters/CLUSTER/completions/N` | Shows that this store is the destination of move N, and needs no former one |
| `probes/NODE` | Shows that the node can write |
| `probes/NONCE/SHA256` | Showed one command, or one node, that the nodes share the store. It may be deleted afterwards. |

No object is deleted, and no marker or record is overwritten. An object that is named by its SHA-256 is replaced only
if it does not match that. So a recovered or restored cluster can write another segment N to the
same store.

The manifest is a tree with 16 children per node. A node describes its children, with the range of their
version 7 ids, and has an exact index from each account to the children that changed it. Memory and
snapshots hold only the roots, at most 16 per level, and the local segments. A version 7 id is found
with one read per level, and a statement reads only the segments that have its lines. A child that is damaged when its
parent is built is left out of the index, and every statement searches it.

### Costs

Sizing has the archive's growth. An account's newest 32 lines stay in the local statement index, which reads
each segment before it is evicted. Older lines cost about five requests each, and up to 16 per level of the manifest.
So a page that reads the archive ends once it has 1,000 lines and has read 512 blocks, whatever its `limit`.
`cargo bench -p bursa-archive -- URL SEGMENT_LENGTH SEGMENT_COUNT` builds one shard's history in a store, with nothing left on the
local disk, and times the whole statement of quiet accounts.
