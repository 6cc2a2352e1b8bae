# KA22. Voters that all mounted a wrong copy evicted to it (partly fixed)

- **Found by:** a model, by analysis.
- **Showed as:** If every voter of a shard reached a copy of the archive, only that copy got the evicted history.
- **Cause:** A copy has the marker too, and an eviction checked only the object of the file that it deleted, which the voters had just uploaded there.
- **Fix:** From cluster version 9, a replica evicts only while it can read its last evicted event, or that is [lost](../lost-segments.md). So an older copy, or one with only the marker, gets no eviction, and the cluster reports the missing object.
  If a peer has the real store, the replica fetches that object from it and continues, as that peer completes the real store.
  A copy that has every evicted segment still passes, since the voters see what they would see in the real store. A probe of shard 0's leader was rejected, as it is the [trust anchor of 0.3.0](../archive-eviction.md).
  The marker's inode was rejected too: a block-level copy keeps it, and some network file systems do not. Neither was built.
- **Cost:** One more ranged read of the archive per eviction. If that event is damaged in the real store, the shard keeps its files until `repair-archive` has replaced the object or accepted its loss.
- **Test:** `voters_that_all_mount_an_older_copy_evict_nothing_to_it`. Expected to fail: `known_issue_voters_that_all_mount_a_current_copy_evict_to_it`.
