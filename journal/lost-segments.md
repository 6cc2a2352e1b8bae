# Lost segments

## Problem

An operator could accept the loss of archived history, but only the store's marker showed it. Every copy and check still required
every object, so [backups ended for good](bugs/TO6-no-backup-after-accepted-archive-loss.md).

## Decision

The manifest has a replicated list of lost ranges. It is a permission to be absent, and never a claim that an event does not exist.

- `repair-archive --all` first gives every replica its turn to complete the store. With `--accept-data-loss`, each leader then commits what is
  still missing. A failure of the store or of a node ends the command, and records nothing for that shard.
- Without the flag the same step can only shrink the list, so a copy that turns up later ends the loss.
- Copies still take a lost object if any source has it. A replica uploads its file of a lost segment before it deletes it.
- No query consults the list to skip an event. The search for a time uses the events on both sides of a gap, so an export of a later period works.
- A rebuilt id index keeps a gap for each lost segment with unordered ids, and reports `Lost`. Such a replica leads last, as with `Missing`, but is healthy.

These were rejected by analysis, and not built:

| Option | Why not |
|---|---|
| A record in the store or in the cluster map | A checkpoint holds neither, and a restore or a recovery must keep the list with its history |
| Drop the lost segments from the manifest | A lookup would call their ids new, and a resend would pay twice |
| Replace a lost node with one over the surviving children | Without the node's digest, a segment of another history in the store could pass for a child |

## What remains

- A node that cannot be rebuilt takes its whole range with it, which is 16, 256 or more segments for one missing child. The surviving
  segments stay in the store, and become readable again only if the node or the missing child returns.
  `a_lost_node_blocks_no_eviction_and_returns_with_its_missing_segment` shows both.
- If the lost segments had ids that are not of version 7, a new replica or a restored cluster can decide no such id on that shard.
  [`status` says so](bugs/TM4-no-new-id-decided-after-gap.md).
- A retained history has its own manifest. If it needs a lost object, a move of the archive fails until that history is deleted.
