# Eviction on a replica's own evidence

## Problem

In 0.3.0 a node uploaded and evicted only after a confirmed peer, or one of two trust anchors, had read its probe. Two faults followed from that chain.
Nodes that shared a wrong copy with an anchor confirmed each other, and evicted history that the real store lacked. And nothing was
uploaded while both anchors were down. No choice of anchors fixes both: the nodes see the same messages whichever copy is the real one.

## Decision

Stop deciding which copy is real. Make each voter responsible for its own, and keep a correctly mounted voter in its shard.

1. Each replica looks for every newly archived object in its own store, with a one-byte read, and uploads what is missing. Before an eviction it reads the whole object, as before.
2. A replica that lacks both the object and the file asks a peer, which reads it from its own store. The digest in the name verifies it.
3. A leader replaces a live voter only with a node that has read a probe which that voter wrote after it left the placement. Its files stay until a node of the placement has read it.

The same probe still runs after each start, but only to report `private copy`.

## Where the first design was wrong

| Rule as designed | Gap | Replacement |
|---|---|---|
| A voter uploads what is missing before it evicts | With a large local limit it evicts days later, and its disk may be lost first | Step 1 runs at the commit |
| The same | A voter that was down catches up from a snapshot, and never has the file | Step 2 |
| A replica "leaves" after its successor's read | If only the deletion of its files waits, the drains still make every voter a wrongly mounted one | The membership change waits too |
| The same | An outage of the archive would stop every move of a replica, also off a full disk | A voter that is down, has a full disk or cannot use its store gives up its vote at once, and keeps its files |

These were rejected by analysis, and not built:

| Option | Why not |
|---|---|
| Evict once every voter has found the object | One dead node stops eviction on all its shards |
| A denial vetoes eviction | One wrong mount fills the disks of its correctly mounted peers, and a voter that is down denies nothing |
| Copy the whole history into a store that lacks it | That may be the root disk under a missing mount |

## Cost

- Removed: `sharing_check.rs` (151 lines), the anchors, and `CONFIRMATION_TIMEOUT` (10 s). Added: `archive_peers.rs` and the confirmation task, about 300 lines.
- One more small read per replica and segment. Each check of the marker also looks for the next [move record](archive-moves.md). Nothing is on the commit path.
- With an archive, a move of a live replica waits for one write and one read, and a new leader replaces a dead voter 1 s after its election at the earliest.
- A wrongly mounted node now uploads to its copy, and evicts. In 0.3.0 it kept its files.

## What remains

- If every voter is wrongly mounted, and their copy [has the evicted history](bugs/KA22-eviction-to-older-copy.md), only it gets more. Dead voters are replaced without a check, so three losses or remounts can lead there.
- The position of step 1 is in memory, and starts at the replica's snapshot. A crash between a catch-up and its check leaves those objects to the scrubber, which runs on leaders.
- A drain still waits while the store refuses writes, since the probe is a write.

## Details as of `6731f75a`

### A wrong copy of the store

A copy of the store has the marker too, so a node that is added or remounted may reach the wrong one. No node relies on another's mount:

- Each replica looks for every newly archived object in its own store, and uploads it if it is missing: from its file, or else from a peer's store.
  So one correctly mounted voter completes the real store, also with what was archived while it was down.
- After each start, a node writes an object with a new random name, and asks the nodes that share a shard with it to read that. If one cannot,
  both stay in service, and the cluster is `degraded` with the error `private copy`. Correct the mount.
- A replica that is to move writes another such object. It keeps its vote until its successor has read that, and its files until a node of the shard has.
  So a wrong copy blocks a drain. The vote does not wait if the replica is down, its disk is full, or it cannot use its store.

If every voter of a shard reaches a wrong copy, only that copy gets the shard's history. Keep it, mount the real store, and run
`bursa cluster repair-archive --from COPY_URL --all`.
