# Proving that a disk is current

## Problem

0.3.0 trusted a disk until evidence arrived. Its local evidence was two marker files, recreated after each append, and the `node` file. All
three lay on the disk that they vouched for. An image restored them, a power loss took the markers, a disk with no free inode had none, and a volume that
dropped unsynced writes left old ones. Each was a known way to serve an old balance.

Verification (journal/verification.md) distrusts every disk instead, but needs all voters. A process restart must not pay that.

## Options

| Proof of a restart | Outcome |
|---|---|
| A clean-shutdown flag | An image has it too, and a killed process has none. Not built |
| The boot id, stored on the disk | Misses a rollback without a reboot, as of a network volume. Not built |
| **A locked record on tmpfs, with the WAL's nonce, end and fingerprint** | Chosen. One `pwrite` per append, and no disk space |

- **The verdict must outlive its start.** A stale start that rewrites the record and is then killed would be continued. The start slots of `wal-bounds`
  therefore store the verdict with the nonce, until the first append. They are overwritten in place, which works on a full disk.
- **A node without replicas never appended,** so its verdict never ended, and each of its restarts counted as a reboot. Such a start now appends an empty record.
- **The record outranks a copied `node` file.** It proves that the log has every acknowledged append, so moving `state/` to a larger volume needs no operator.
- **The default is `/run/bursa-UID`, then `/dev/shm/bursa-UID`.** `XDG_RUNTIME_DIR` differs between a login and cron, and `/tmp` is often on the disk that an image restores. A
  configured directory on a disk is accepted, since the boot id and the file's identity void a record of another boot and a copy of one. Rolling both
  directories back within one boot would pass, which the warning says.

## One sync per append

**This was built, measured and taken out again.** `5cada46` has it. Seed 1799 then damaged one node's last append after a power loss and lost another's WAL, and two leaders were elected in one
term. That is two faulty disks, but 0.3.0 survives damage to every WAL, or stops. Verification therefore does not make the second sync unnecessary, and every append has it again.
The marker files stay deleted. The rest of this section describes the single sync.

The second sync recorded the end, so that a damaged last append did not pass for a torn one. After a restart the runtime record now gives the end, and each replica's last
state. After a reboot, a silently shortened log is a rolled-back disk, which verification covers.

Deleting that sync altogether would have been wrong in three places:

| Case | Rule |
|---|---|
| A sole voter, or `trust_rebooted_disks`: nobody verifies | Keeps the second sync |
| A missing last file would shorten the log by up to 64 MiB | The first append of a file keeps it |
| Damage on two disks after a power loss | The end is still synced every 0.2 s, and any later append proves that the earlier ones were synced |

A start now reads past the recorded end, where a reused file holds old entries with bytes that clients chose. So each append carries a random salt of the log, and one that does not
follow its predecessor directly needs it.

At first the periodic sync ran between two appends. With appends of 5 s, a simulated shard then elected no leader in 300 s, and elected one again once that sync ran in parallel.

What is lost: if the last append is damaged on every replica that has it, within about 0.2 s of a power loss, 0.3.0 stopped the shard and this version continues without it. That takes two faulty disks.

## Syncing before sending

A leader used to send an entry while it synced it. A follower could then hold an entry that no majority had, and a recovery from that follower paid a transfer that a later leader had
cancelled. Now the leader syncs first. With three voters, every later leader needs the vote of that leader or that follower, so a follower's entries of its own term are kept, whatever
later terms are known. The leader also writes its commit index to the runtime store before it answers, so a killed leader loses no confirmed transfer. After a power loss, its last 0.2 s are still only retained.

Three things assumed the old order:

- A handover waited until the successor had every entry, which a stalled disk never sends. It now tells the successor to campaign once that has the durable ones.
- The pacer delayed an append to gather records, which would now count twice. A round's append starts at once.
- With all disks equally slow, a follower's is idle while its leader syncs. It seemed fit, and leaderships moved back and forth. Peers now report the longest of their last 32 appends. With 8, they still moved.

## Three syncs

The leader sends after the first sync of its append, and records the end while the followers write. Nothing else moved: a follower acknowledges after its
second sync, and the leader counts its own copy after its own. So every copy that a commit rests on has a recorded end, which is what seed 1799 needed.

The rule above, that a follower's entry is also on its leader, now has one more case. The leader can lose power between its two syncs, find the append damaged, and take it
for torn. It has then rebooted, so it votes only after a verification, whose floor includes that follower's log. With `trust_rebooted_disks`, or if the operator declares
that follower lost, it can vote without the entry, which no commit had counted it for.

Reporting the first sync costs a wake-up, and a second packet per peer. So an append is split only if it holds a leader's entry, and takes at least as long as the pause between two appends.

Two syncs in sequence would need a follower to acknowledge before its end is recorded, or the leader to send before it syncs. Both were tried above. Writing each append twice in one sync
would survive damage to one copy only, so it was not built.

## Counts

Per node and commit, from `strace` over 1,000 sequential transfers to one shard. The seals are the excess over 1.

| | Data syncs | `wal-bounds` syncs | Markers recreated | Other syncs | Syncs in sequence per commit |
|---|---|---|---|---|---|
| 0.3.0, three nodes | 1.02 | 1.02 | 1.02 | 0.04 | 2: both on each node |
| One sync, three nodes | 1.02 | 0.05 | 0 | 0.04 | 2: the leader's, then a follower's |
| One sync, one node | 1.02 | 1.02 | 0 | 0.04 | 2 |

The machine was loaded, so these runs say nothing about latency. `markers.rs` fell from 202 lines to a reader of about 75. The runtime record, its file and the recovery of an unrecorded end add more than that.

## Details as of `6731f75a`

### Restores

No file can prove that a disk is current, since an image restores it too. So a node keeps a *runtime record* on tmpfs, in its
runtime directory. The record has the boot id, the WAL's nonce, end and fingerprint, and the last commit of each shard that
the node has led. It is written before any acknowledgement or answer, and needs no disk space.

The line `node started` logs the verdict as `continuity`:

| Verdict | When | The replicas |
|---|---|---|
| `Continued` | The process could lock the record, and the WAL has its nonce and its end | Keep their votes, so any majority serves |
| `Unproven` | There is no record, as after a reboot, or the WAL has run on another machine since | Vote only once the other voters have verified them |
| `Stale` | The WAL lacks the record's end or is missing. Without a matching record, also if `node` is missing, is ahead of the WAL or has another inode number or birth time than it records | The same. A majority of stale replicas waits for the operator |

Any start but a `Continued` one replaces the nonce, and later starts get no better verdict until an append has followed. A current copy of `state/` at the same path of
the same running machine is `Continued`. An older snapshot under a current WAL is used only
if the WAL still holds everything after it. Restored files are synced at start.

Formats 2 to 6 had the files `marker-0` and `marker-1` instead. The first start reads and deletes them, and is `Stale` if they show a copy.

### The runtime directory

A node tells a restart from a reboot by its runtime record, a file of about 10 KiB. The first of these holds it:

| Directory | Notes |
|---|---|
| `BURSA_RUNTIME_DIR` | The systemd unit sets `/run/bursa`, and keeps it with `RuntimeDirectoryPreserve=yes` |
| `runtime_directory` in `node.toml` | |
| `/run/bursa-UID`, or else `/dev/shm/bursa-UID` | Only if it is on tmpfs, belongs to the node's user, and is not writable by everyone |

A configured directory must be an absolute path with those permissions, or the node does not start. It should be on tmpfs. Elsewhere the node warns, and the directory must lie outside
the node's own and never be restored together with it. Nodes may share one. A start deletes the records of node directories that are gone, once they are an hour old.

Without a record a node is as safe, but each start counts as a reboot. So mount a tmpfs that outlives the container into each container, and keep the path of the node's directory the same.
To simulate a reboot, empty the directory while the node is stopped.
