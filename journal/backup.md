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

## Not done

Nothing expires. Removing a checkpoint safely needs a lock against a backup in progress, and the
history, which is most of the bytes in the long run, is needed by every later backup anyway.
