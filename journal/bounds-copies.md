# Independent and complete copies of the WAL's metadata

## Problem

LS24 and LS25: one bad block could take the only record of the WAL's end or of the node's identity, and the summary of the replicas' states had room for one block. Every
such start was safe, since it marked the replicas as lost, but two such nodes stopped shards whose data was intact. The options below were compared by argument, not timed.

## The end

| Option | Outcome |
|---|---|
| Trust the surviving slot if no append follows it | Unsafe. The lost slot may have been the newer one, and its append damaged too |
| Copies after the four blocks of format 7, with no new version | A second direct write per append. After a rollback, 0.4.0 would leave the copies outdated, and they would vouch for an earlier end |
| **Two adjacent blocks per end slot, in format 8** | Chosen. Still one write and one sync. Damage to both blocks of a slot leaves the end unknown after a reboot, as one block did before |

A node converts the file by an atomic replacement, after the first append under a durable fence of 9. A full disk postpones that to a later append.

## The summary

Each page is a valid summary of some groups, with its own position and checksum, so a damaged page costs only the second copy of those groups. A start takes the newest page of an end slot, and
the overflow pages of the same position. They are not mirrored, since the state records are their other copy.

- **The space is allocated for every shard of the cluster.** Growing on demand would fail on a full disk, and omit groups again.
- **Overflow pages are written before their slot,** so a killed process leaves no slot without them. A page that is newer than every slot is erased at start. Otherwise
  its append could be discarded as torn, and the page be merged into the summary of another append that ends at the same position.
- **Counting an overflow page as a record of the end** would avoid that erasure. But a power loss that garbles the slot and keeps the page would then leave the end unknown.
- **The runtime record keeps one page,** because only a write within one block is atomic there. If the summary is longer, the end is synced before the record is written.

What remains: a power loss that keeps a slot but not its overflow pages, together with damage to the log of the same node, still marks the replicas of those pages as lost.

## The node file

| Option | Outcome |
|---|---|
| Take a damaged file for no evidence of a copy | A damaged copy would pass for a reboot, and the fence and recovery epochs would still be lost |
| Ask the inode of `wal-bounds` instead | That file is updated in place, so it misses a restore that overwrites it |
| **Write the contents twice in the file** | Chosen. 0.4.0 reads the second copy as damaged padding, which it tolerates, and replaces the whole file. So it needs no gate |

A missing file, or one with no intact copy, still counts as copied.

## Changed checks

No second model has read these yet.

| Check | Change | Reason |
|---|---|---|
| `opening_a_wal_raises_an_earlier_state_version_and_refuses_a_later_one` | The refused version is 9 instead of 8 | Format 8 exists |
| `erase_cluster_id`, a helper of the restore tests | Reads `node` with `read_mirrored_file` | The file has two copies |
