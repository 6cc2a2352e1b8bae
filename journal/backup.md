# Backing up a running cluster

## Problem

At ccec84b the only backup was a copy of every node's directory with the cluster stopped. Copies of
running nodes are taken at different times, so one shard can hold a credit whose debit the other's
copy lacks. Such a copy also restores only onto the same nodes.

## Design

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which states belong together? | Those from which the shards first reach one audit epoch (audit-epochs.md). The cut is exact, and `verify` can sum it without a cluster. | Any snapshot of each shard, and a reconciliation at the restore: a restored debit could lack its funds, so an ordinary restore would charge the recovery account. Pausing transfers: payday does not wait. |
| Who uploads? | One follower per shard, told in advance which epoch to keep | The leader: its node is the busy one. The command: every byte would pass through one machine. |
| What is incremental? | History. Sealed segments have the archive's names, so all backups share them. | Differences of the ledger's state: a restore would then depend on a chain of backups. |
| Does a backup depend on the archive? | No, it copies archived history too | References into the archive: its loss is one of the things that a backup is for. |
| When does a backup exist? | When its manifest is written, last | A status object: it needs cleaning up after each interruption. |
| What does a restore write? | A new cluster through the code of `init`, with a new id and CA, and each shard's state as its first snapshot | The old identity: a surviving old node could join, and the node count would be fixed. |
| How do account ids stay unique? | They jump to a range from the clock of the machine that restores (reconciliation.md) | A jump at first start: every replica must begin with the same state. |

The state at the cut is only in the follower's memory. If that node fails, the command takes a new
cut and keeps the history that has been written. That is cheaper than making a cut durable.

## Measurements

Dev profile, 6 nodes and the store on one 32-core machine with a load average of 45 to 69 from other
work, so these are indicative only. The load was `payday.toml` without its fault: 150,000 transfers/s,
64 shards and 40 million accounts.

| | Directory | MinIO |
|---|---|---|
| Backups during the run | 2 in 60 s | 7 in 90 s |
| `create`, adding 153 to 307 MiB | 0.8 and 1.1 s | 1.0 to 2.0 s |
| `verify` of all of them | 0.9 s | 2.7 s |
| `restore` onto 3 nodes | 1.2 s for 11 million events | 1.1 s for 21 million, and 1.3 s more until `healthy` |
| Credited on time | All | All |
| Highest p99 of a stream, against 154 ms in a run without backups | 344 ms | 211 ms |

The CPU cost is not resolved. The run with two backups used 245 CPU-seconds and the one without 199,
but its median latency was a third lower, so its nodes probably made more entries. In the MinIO run,
windows of 5 s with and without a backup alternated. The seven with one used 7% *less* CPU, while the
rate of both kinds fell to a third as the machine's other load changed. An idle machine must settle it.

## When a backup may report success

At af38788 `create` exited with 0 over a truncated segment of an earlier backup, and over a segment that was missing below a manifest
node: a listed name counted as an intact object, and a node as proof of its children. `restore --archive OLD` used the same code.

| Option | Catches | Cost |
|---|---|---|
| Walk the whole tree, and require each name in one listing | A missing object | One listing per shard, and the nodes (4% of the history) |
| Also compare sizes | Truncation too, but no flipped bit | The same, and sizes in the `ObjectStore` trait |
| Compare ETags | Nothing in a directory; on S3 an ETag is not always a digest, and is not recomputed | |
| Read every object (chosen as the default) | Everything that a restore would meet | Reads all history on each backup, and still writes only what is new |

The default's cost grows with age, which the design otherwise forbids. But a success that is wrong is worse than a slow one, so the
first option is the explicit `--quick`. Sizes were left out: they would only make a partial check look complete. Every object that is
written is read back, and the command decodes and sums the checkpoints before it writes the manifest. One walk (`visit_objects`) now
serves the copy, the verification and the download. It reads nodes whole, because a ranged read has the 4 s timeout of a client's
request, which a slow link misses.

With 19 million events (314 MB of history in the page cache) on three nodes and 8 shards, alternating runs took 0.57, 0.78 and 0.68 s by
default, and 0.52, 0.59 and 0.61 s with `--quick`; the first backup took 1.7 s. That was the dev profile at a load average above 100, and says
nothing about a store across a network, where the default costs one download of the history.

The archive's own store is recognized by its marker, not by its URL, which a symbolic link or a second mount defeats. A random marker
per backup would tell the archive from a former copy of it, but cannot tell "another store" from "the archive is down".

## Interruptions

| Fault | Options | Chosen |
|---|---|---|
| A refused attempt armed other shards, so retries blocked each other for ever | Disarm on refusal: a killed command cannot. Arm shard 0 first, as a lock: still blocks for 20 s. The newest preempts: a schedule that is faster than one backup starves all of them. | No exclusion. Objects are immutable, so it protected only memory. A replica keeps four cuts and drops the one that was polled least recently. |
| A killed `restore` left a directory that "holds a cluster" | A marker file that lets the next run delete the rest: nodes may have been started from it by then. | Write to `.incomplete/` under a lock, and rename. It is called `.complete/` during the renames, which the next run finishes. |
| Eight readers at 1 MB/s exceeded the 30 s per object | A longer timeout only moves the limit. | An idle timeout for downloads. `object_store` reports no progress of an upload, so that timeout grows with the size. |

## What a restore may assume

- **The cluster.** It refuses a store with several cluster ids. A copied cluster keeps its id, and a wrong clock reorders ids, so it also
  refuses if any shard has more events in an earlier backup. A copy that has got further than production is not detected.
- **Tokens.** Writing each revocation to the backup store would need that store to be up for a revocation, and would still miss the last
  ones. So no token survives unless it is named. That also keeps clients out until the resend is done.
- **The age of the last backup** is in the cluster map, since a node does not know the backup stores and a local file is lost with its disk.

A copy of a cluster's files keeps its id, and can be ahead on every shard. Comparing histories would read every backup's
checkpoints, and a copy made after the last backup continues it anyway. But a copy runs only after a recovery, so the
manifest counts those, and `restore` does not choose across one. The cost is `--backup ID` after a real move too. A clone
of the block devices is still told apart only by having fewer events.

## Resending

"Resend with the same ids" rejected 48 of a chain of 49 for good, since a batch does not wait for the credit that funds its next row.

| Option | Why not |
|---|---|
| Document "one at a time, in order" | One round trip per transfer, and clients' logs have no global order. One wrong row still burns an id. |
| A ledger mode in which rejections are not recorded | Weakens "a rejection is final" in the state machine, for an operator's tool. |
| Apply the archived segments to the checkpoints | They end at a different time on each shard, lack external ids, and lack the newest events. |
| `resend`: send only what the ledger would accept now (chosen) | Needs other clients to stay out, which dropped tokens ensure. |

Credits only add, so sending each payer's longest funded prefix, round after round, completes whenever the original order did. Any
funded row first can deadlock: a payer spends on a later row what an earlier one needed to come back. So rows are passed over only when
nothing else can move and nothing is in flight. The export first marked payroll rows as not to be resent. That was needless: their ids
are ordinary ids, and a later run of the file finds them paid.

Segments have no hash chain, so those after the cut are attributed by their overlap with the checkpoint's unsealed events. A test copy
restored from the same backup has that overlap too, and is told apart by its `recovered` event. Later segments count only while each number
has one candidate. Continuity of heights and times was rejected as evidence, since two live clusters both satisfy it.

## Not done

Nothing expires. Removing a checkpoint safely needs a lock against a backup in progress, and the
history, which is most of the bytes in the long run, is needed by every later backup anyway.
