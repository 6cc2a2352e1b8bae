# A follower with a full disk lost history in a move, and made a backup that did not restore (OP5, OP6)

- **Found by:** a model tester of the operator's tools, while CI found the [same cause](ci-archive-check-skips-unwritten-segment.md).
- **Showed as:** `set-archive` exited with 0 after copying 12 of 15 segments. Once the old store and the full node were gone, so were 393,216 events. With a manifest node over the unwritten segments, a verified backup restored to a snapshot that no node could read.
- **Cause:** The log showed segments as archived that the copying follower had only in memory. A full disk keeps that window open for good.
- **Fix:** That of the linked entry, with which both scripts pass. Two gaps were left. The copy used memory only for segments outside the manifest's tree, so it failed if the archive had lost one inside it. And it would have skipped a segment that it could not encode, which is now an error.
- **Limit:** A lost node of the manifest was not rebuilt from segments in memory, until [KC22](KC22-node-not-rebuilt-from-memory.md).
- **Cost:** Such a segment is encoded twice when it is copied.
- **Tests:** `a_copy_has_every_archived_segment_however_far_the_writes_lag`, which now decodes the restored snapshot, and `a_backup_and_a_full_repair_copy_an_archived_segment_that_the_followers_have_yet_to_write`.
