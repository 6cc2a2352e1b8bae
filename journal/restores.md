# Telling a restore from a crash

The watermarks that this entry mentions have given way to [verification](verification.md).

## Problem

Version 0.1.0 kept the inode number and change time of one file that it wrote once. `rsync` skips
an unchanged file, so it restored everything else unnoticed: 100 credited transfers were lost in 7
of 7 runs. And `chown -R` changes the change time, so it cost an intact node its vote.

Both directions have one cause. After `cp -a` over an existing file, that file has old bytes, an
old modification time, its own inode and a new change time. After a crash and a `chown` it looks
exactly the same. No metadata of a file that is updated in place can tell the two apart.

## Options

| Evidence | Why not |
|---|---|
| Change time differs from modification time | It cannot tell `chown` from an overwrite, as above |
| A file that names its own inode, replaced every 0.5 s | Alone it misses a copy, a transfer and a kill within 0.5 s, which is what a script does. Kept as the layer that survives a power loss |
| A hole or a preallocated extent in `wal-bounds` that any overwrite disturbs | Free per append, but depends on the file system: ZFS has neither |
| An extended attribute | `cp -a` and `rsync -X` restore it |
| One empty file, renamed to the WAL's end at each append | Exact and the cheapest, but its name vanishes under every `cp`, `du` and `chown -R` of a running node, and they fail |
| A counter in the permutation of inodes, by `RENAME_EXCHANGE` | Needs a dozen files and a system call that not every file system has |
| **Two files with fixed names, recreated in turn at each append, each naming its own inode** | Chosen |

Only the last was built. The markers are not synced, since evidence may be one-sided: a lost marker
accuses nobody. They are unlinked and created, not renamed over, because ext4 starts writing a file
that replaces another by rename.

Cost: the five system calls took 41, 59 and 53 us of CPU per append on ext4, in a Python loop on a
machine with a load average of 57, so that is an upper estimate. They write nothing to the disk but
journal records. Replacing a marker only every 10 ms would cut that, and open a window of 10 ms. It
was not taken.

What remains is an overwrite in place with a copy from the last 0.5 s before a power loss. Closing
it needs a directory sync per append; see [K6](bugs/K6-overwrite-in-place-undetected.md).

## Wrong guesses

- **That the WAL's end is enough for a partial restore.** After one restore the WAL uses positions
  again. A second restore, of WAL files only, brought back valid appends at the same positions, and
  with them erased the records that said the replica was suspect. 1 of 30,000 seeds found it.
  Markers now hold a fingerprint of the live appends.
- **That a copied `wal-bounds` always contradicts a marker.** After one restore, a second brought in only the bounds of the
  longer, abandoned log. The markers matched the start of that log, its end passed for a gap, and its summary replaced the records
  that said the replica was lost. The node voted, and every shard diverged. Bounds in another inode are now evidence, unless the log has no gap and
  ends in a file that a marker covers. Without that exception, hard links could no longer stand in for a disk image in tests.
- **That an old snapshot always shows as a gap in the log.** It does only if an entry follows. The
  WAL's commit index must now be within the snapshot and its entries.
- **That a comparison of logs clears any number of restored replicas.** If two were restored, a
  commit may be in no log. They then nominated the best log, whose replica started a new epoch; that forked a ledger, and
  now [takes an operator](operator-recovery.md). The
  nomination needed a majority because an intact replica may have the best log, and its log can still
  grow while the others look at it.

## A stale watermark

A restored node went on with its disk incarnation, and so repeated epochs that its abandoned history
had used. A peer that was itself restored then reported one of those, and disqualified the intact
node. A restored node now draws a new incarnation, after it has asked about the old one.

## What only an absent peer knows

A disk image keeps inodes, so it can elect a leader without a commit. When the peer that holds the
commit returned, Raft answered "my commit index is ahead", the leader took that as a match, and the
shard hung or diverged.

Checking terms in the append path is not enough. The rolled-back node often wins the same term
again, so different entries share a term and an index. And a follower that is far behind gets a
snapshot, which replaces its log without any comparison. So a follower sends its last commit to each
new leader, and holds that leader's appends until it has an answer. The leader compares the entry's
checksum, or, if the entry has left its log, both read the follower's last event, whose timestamp
differs between histories. That costs one round trip per election and no stored format.

A table of term starts in the replicated state would have avoided the reads, but it is bounded, and
needs a random value per term as well.

## A leader that wins its term again

The follower trusted its check of a leader and term until 0.7 s of silence. A rolled-back leader can win that term again sooner. The
follower then mixed two logs of one term, and stopped on a digest mismatch, where the shard should have stopped as `diverged`. A closed
connection or a watermark query now discards the check. The query is needed because a power loss closes no connection. The probe also
gained the follower's last entry, which can be committed without its knowledge, if that entry was of the leader's term.

A review doubted that last condition, and scripts confirmed two gaps:

| Before the follower returns | Outcome | Fix |
|---|---|---|
| A later term begins | Raft kept the follower's entry of the repeated term, and the replica stopped on a digest mismatch | The probe lists every unapplied entry. The last alone is not enough, since Raft may replace it and keep an earlier one. |
| The leader trims that index | A snapshot replaced the entry, and the loss went unnoticed | An entry of the same term as the leader's log base, and not after it, is committed. The leader says so, the follower applies it, and the next probe compares its last event. |

Keeping the checksum of the log's base was rejected: it covers one index, and not a restart. A trimmed entry of an earlier term than
the base still cannot be told from one that never committed.

## A heartbeat that commits the wrong entry

Raft's heartbeat carries a commit index without a term, since the leader knows what the follower has acknowledged. A restored copy
can end in older, uncommitted entries at those indexes, and the replica applied one. The check for missing entries only compared the
length of the log. A heartbeat now carries the term of the entry that it commits, and another term there is evidence of lost entries.
If that entry has left the leader's log, the heartbeat commits nothing. The test restores an isolated leader 0 to 120 ms after it reconnects.

## A copy that starts late

Copies of a first state start after 3 s, and a suspect replica asked for a new id after the same 3 s. A copy that started 250 ms late
so asked the new leader for admission in the tick in which it resumed, and the leader added a learner and removed it 4 s later. The request now
waits one more second. Asking only while a voter has not answered was rejected, since a stale answer would then block the rejoin.

## A disk with no free byte

A restart failed because the node file could not be replaced. Skipping that write is safe, since
the WAL position keeps the watermark rising. But elections and reads append to the WAL, the WAL is
released only by snapshots, and snapshots need space, so reads would have ended with the spare WAL
file. Reads that bypass the log would not help a node that must first persist a vote. A ballast
file now holds the snapshots' space, and a full node writes snapshots at each change of WAL file.
