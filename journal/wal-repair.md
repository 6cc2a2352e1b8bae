# Repairing the WAL by entry

## Problem

In 0.2.0, one flipped bit in a different append header on each of three nodes returned the ledger to its last
snapshot, although every append had two intact copies. Three rules combined:

- A bad header or directory failed `Wal::open`, and the node then deleted the whole WAL.
- A replica with any damage was lost, and only a leader could rebuild it. With three of them there was no leader.
- Snapshots waited for 768 MiB of WAL, and nothing read the WAL while the node ran.

## What a damaged replica must know

Reading past damage is easy, since each append names its position. The hard part is the end of the log. If two
replicas lose their last appends and the third lags, nobody can tell whether a commit is gone. Protocol-aware recovery
(Alagappan et al., FAST 2018) stores each entry's identifier apart from the entry for this reason.

| Option | Outcome |
|---|---|
| Treat a damaged replica as restored, and compare logs with all others | Safe, but a truncated file on two nodes needs an operator although the third has everything. Not built |
| An identifier per entry in another file | A third write per append. Not built |
| The state in the `node` file | It lags by 0.5 s, so it is no upper bound. Not built |
| **A copy of each replica's last state record in the end slot** | Chosen. The slot is a 4 KiB write that held 40 bytes |

One identifier per replica is enough. An index and a term name an entry and its whole prefix, and each entry record
already had its predecessor's term, so the log can be assembled backward from its last position. The state record grew by
that position, 2 to 14 bytes.

This also made the loader simpler. It no longer asks where the damage is relative to the snapshot. It asks whether the last
state is newer than all damage, and whether the chain from its last entry reaches the snapshot. A restored older snapshot
became one more gap.

## Voting

A replica with a gap keeps its id and votes as it would have with its old log. So the usual case, one damaged node, needs no
new protocol: the leader appends what is missing. Three things were wrong in my first sketch:

- **The leader remembers what the replica acknowledged,** and would commit up to there on a log that has since been cut or
  replaced. The replica therefore enters a new term whenever its log changes without a leader. That costs one election.
- **The entries before a gap may be stale,** because the lost record may have replaced them, even with an entry of a lower
  term. They count as uncommitted, and the stored commit index is used only with the exact log that it belongs to.
- **Repairing only the damaged replicas deadlocks.** A whole but lagging replica may be the only one whose snapshot covers the
  others' gap, and they will not vote for its shorter log. So any leaderless replica may adopt a log that a damaged peer
  requires. The replica with the newest snapshot can then always complete it, and no snapshot has to travel without a leader.

## Keeping the files

I planned to copy the intact entries into a file of their own at start. Leaving the WAL as it is does more with less: the
verdict is recomputed at each start, so a file that is put back, or a device that reads again, heals the replica. The price is
a WAL that cannot be released. Past its size limit the intact entries are appended again, as ordinary records, which the
backward assembly ignores unless they fit.

## Correcting bits

CRC-32 is linear, so the difference of two checksums locates one flipped bit. Garbage passes for one bit with a probability of
the searched bits over 2^32: 4 in 10^8 for an append header, but 1 in 500 for a 1 MiB entry. So only headers and directories
are corrected, and a corrected directory counts only if all its records verify.

At first that left a snapshot correctable only in its first 128 bytes. A review found the original fault again there: once the WAL
has dropped its start, one bit in each replica's snapshot, or in the only one, left no state and no command but `restore`. Keeping
the previous snapshot with its WAL would cover any damage, at twice the space; it was not built. A snapshot now ends with a
SHA-256 digest, which is read only to confirm the bit that the CRC locates.

## What the tests found

| Found by | Fault |
|---|---|
| The crash test of `Wal::create` | `is_end_unknown` was true only at the first start. It now follows from the files |
| Reading that failure | With `wal-bounds` and the newer marker gone, the older marker vouched for a log that lacked its last append |
| The simulator, 2 seeds in 4,000 | The only replica with a snapshot had lost a last entry that was never committed, and could not campaign. It now drops a promise once every other voter reports a log that is not ahead of what it can read |
| The simulator | A replica with an unknown end applied and trimmed the entries that the other two still needed. It now keeps them until it is replaced |
| The simulator | A power loss takes the markers, so together with a lost `wal-bounds` the end is unknown. This remains a limit |
| The simulator, seed 479712 | A replica without a snapshot has no membership, so it sent its promise only to the placement. That had dropped the only voter with a snapshot while it was down, so this voter never fetched the entries that it needed to be elected. A membership query from an unlisted node is now answered with the promise |
| The last-copy invariant, and a real node whose file was put back | A damaged replica kept the WAL from its snapshot's position. Its own checkpoint advanced that, so a *second* restart released the entries beyond the gap |
| The last-copy invariant | Replicas that were marked as lost dropped their log at the next checkpoint |

The planted bug `DeleteDamagedWal` restores the old deletion, and the invariant reports it.

## Details as of `6731f75a`

### Damage to the WAL

A start reads every intact append, and deletes or overwrites no damaged file.

| A start finds | What is lost |
|---|---|
| A damaged last append after both recorded ends | Nothing: it was torn, and never acknowledged |
| One flipped bit in an append's header, its directory or a record's header | Nothing: the checksum locates the bit |
| Any other damage to a record | That record |
| Any other damage to a header or directory, or an unreadable block | That append |
| A missing or truncated data file | The appends in the missing part |
| One bad copy in a slot, or bad start slots | Nothing |
| A bad end slot, or no `wal-bounds` | Nothing, if the runtime record or an append after the other slot shows where the log ends. Otherwise the end is unknown. If read errors are the cause, the node does not start |
| One flipped bit in a snapshot | Nothing |
| Any other damage to a snapshot, or a missing one | The replica's state, unless the WAL was created in format 3 or later and still starts with the empty shard. Its entries remain |

A replica that lost entries still knows its term, its vote and where its log ended. It votes only for a log that is at least as
good, does not campaign, and shows as `recovering`. A leader fills its gaps. Without one, the replicas send each other the entries that
they lack, named by index and term, until one has a log that a majority votes for. So a shard resumes by itself if each entry
that may be committed has one intact copy, in a log or a snapshot. An entry may be committed unless all other replicas know that they never had it.

A replica whose end is unknown never votes under its id again, and is rebuilt by the other two. They can use its entries, but not
its snapshot. That takes two faults on one node, such as the loss of `wal-bounds` together with the last append or a reboot.

If an entry has no intact copy, the shard serves nothing, on one node too. Put the missing file back and restart the node, or
recover the shard. The damaged files stay until the replica is repaired or recovered. If other shards append 768 MiB before
that, its intact entries move to the end of the WAL instead.
