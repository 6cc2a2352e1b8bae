# A refused `set-archive` left the real archive's marker below a mount point

- **Found by:** a model tester of the archive's fixes, on real nodes. It is a regression of the fix of [TF3](TF3-concurrent-set-archive-writes-two-markers.md), and was in no release.
- **Showed as:** A recovery of shard 0 had lost the archive's setting. `set-archive` ran while the volume was unmounted, and was refused as incomplete. At a later unmount, the nodes uploaded a segment to the bare directory, and the archive then lacked it.
- **Cause:** The marker was written before the check of completeness, and had the real archive's id.
- **Fix:** It is written after that check, just before the change of the map.
- **Cost:** None. The same request is sent later.
- **Test:** `a_map_that_lost_its_archive_accepts_only_a_complete_store`. With the marker written before the check again, it fails because the refused store has one.
