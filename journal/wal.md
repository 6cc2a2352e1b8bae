# The write-ahead log

## Problem

One node writes up to 150 MB/s for dozens of Raft groups, and must tell two things apart after a
restart. A torn append was never acknowledged and can be dropped. A damaged last append was
acknowledged, and dropping it lets the node vote with a shorter log than it promised. The bytes look
the same. The opposite mistake is costly too: if a power loss can look like damage, a power loss of
the whole cluster can leave no replica that trusts itself.

## Options

| Option | Outcome |
|---|---|
| `raft-engine` | Measured before this work. Fast enough (250 to 1,030 MiB/s), but with one flipped bit in synced record 3 of 10 it opened without an error and dropped records 3 to 10. |
| Each append proves the one before it | One sync, but nothing proves the last append, which is the case that matters. Not built. |
| Write the end position with the data, and sync both once | A power loss can keep the position and lose the data, which looks like damage. Planted as a bug: two crash tests fail. |
| **Sync the data, then write and sync the end position** | Chosen. Two syncs: 0.31 to 0.50 ms for 1 KB, against 0.12 ms for one bare 4 KiB write and sync. Under load the second sync is shared by a whole batch. |

## Slots

The end position alternates between two slots, so a torn write leaves one. The hard case is an
unreadable slot, because recovery cannot know whether it was the newer one. If it was, one more append
was synced. So an unreadable slot makes the append at the other slot's end *required*. After a
power loss that append is always there, since it was synced before the slot was touched.

That rule has two consequences, which shaped the rest:

- One flipped bit in the *older* slot would condemn the whole WAL. Each slot therefore holds two copies,
  in different sectors.
- An end slot may only be written right after an append. My first sketch kept the start position in the
  same slots, but a release writes it without an append, and a torn release would have looked like
  damage. The start has its own two slots, and both are written before a file is reused.

## Reused files

Stale appends have lower positions, so a position in each header rejects them. Discarded appends are
harder, because their position is used again. Recovery erases the header of any file that starts with
one, and prefers a file that starts at a position to the middle of another.

I planned to prewrite files, since a bare sync on written blocks was twice as fast as on allocated ones.
The whole append gains much less (medians, quiet machine):

| Append | Allocated only | Reused |
|---|---|---|
| 1 KB | 0.31 ms, and 0.50 ms in the next pass | 0.39 ms |
| 256 KB | 0.52 ms | 0.42 ms |
| 4 MB | 3.32 ms | 2.92 ms |

So files are only allocated, and become prewritten by being used. That needs no background thread
and no extra writes. The first files were 2 MiB each, which made `init` for 1,000 nodes allocate
4.1 GB. They now start at 64 KiB and grow fivefold.

Later, a commit had three syncs in sequence and little else, and the first pass mattered. 500 direct writes of 16 KiB, each synced, on ext4 without a journal, twice on a busy machine:

| Blocks | CPU | Context switches | Median |
|---|---|---|---|
| Allocated only | 72 to 74 µs | 3 | 232 to 263 µs |
| Written before | 42 to 43 µs | 2 | 147 to 150 µs |
| Written before, with `O_DSYNC` in place of the sync | 41 to 44 µs | 2 | 148 to 161 µs |

So an append of up to 32 KiB that reaches unwritten blocks now writes 256 KiB of zeros after itself. That gains nothing once the files are reused, which on a quiet
node starts with its first snapshots, after 10 minutes. `O_DSYNC` was dropped.

## Bugs and tests

The crash tests passed on their first run, which proves little, so I planted 15 bugs. The tests caught 11.

| Survivor | Reason | Change |
|---|---|---|
| Only one start slot is written | The tests accepted a report of damage | A lost start slot must be harmless |
| No directory sync in `open` | No test ended the process inside `create` and then cut power | Added one |
| A second file starts at the position of a partly written one | Allocated space never ran out in the simulated disk | Added a copy-on-write mode and a test |
| The file with the last append is released | Not a bug: the start slots cover this case | Removed the guard |

Rereading the code, I found that `EIO` on a read was a plain I/O error, which stops a node although a peer could
repair the data. It is now damage. The `wal` fuzz target ran 515,589 inputs without a failure.

## Details as of `6731f75a`

### The WAL

A position is the number of bytes appended since the WAL was created. An append starts on a 4 KiB
boundary and lies within one data file.

| Part | Fields |
|---|---|
| Header | Position (`u64`), record count, directory checksum, header checksum |
| Directory, per record | Group, record checksum, header length, body length (`u32` each). A last entry of group 2^32 - 1 has the log's salt as its checksum |
| Records | Each record's header and body |

`wal-bounds` has four 4 KiB slots: two for the end and two for the start. A slot holds two copies,
2 KiB apart, of `BRSW`, the version, a position and a checksum. The start slots also hold the WAL's nonce.

An append syncs its data, syncs its end to the older end slot, updates the runtime record, and is then acknowledged. A leader sends an
entry after the first sync, and counts its own copy after the second. So a commit takes three syncs in sequence: one on the leader, and two on a follower. Under load, when
an append is shorter than the pause between two, the leader sends after both, together with its other messages.

The rest of an end slot, and of the runtime record, holds a second copy of each replica's latest state record: its id, term, vote, commit index and
last entry. That is about 20 bytes per replica, so 200 fit, and at least 80. Every replica writes a snapshot once it needs 768 MiB of
WAL, and every 10 minutes.

Data files grow from 64 KiB to 64 MiB as the log is used, and up to 16 released files are kept for
reuse. In a new file, a small append writes 256 KiB of zeros ahead, which spares the next ones a sync of the metadata. One spare file is always allocated, so a busy node can append at least 64 MiB after another
program fills the disk. Copy-on-write file systems such as Btrfs and ZFS do not keep that
reservation, and there a full disk can stop the node.

`reserved-space` is about as large as a snapshot of every replica, and at most 512 MiB. A node deletes it when less than that
is free. On a full disk it writes snapshots each time the WAL moves to its next file, so the WAL keeps reusing the files that
it has. If another program also takes that space, the node serves until the spare WAL file is used up.
