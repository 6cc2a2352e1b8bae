# A replica without state deleted the last copy of an archived segment

- **Found by:** a model tester, by reading the code.
- **Showed as:** The archive had lost an object, and only one node still had the file. That node lost its snapshot and log, and its shard moved away while it was down. At its start it deleted the file.
- **Cause:** A replica that left read back only the segments that its state described. One without state, or with a state older than its files, deleted the others unread.
- **Wrong guess:** That a rebuild in place does so too. Its former files are orphans, which eviction reads back. That test passed before the fix.
- **Fix:** An intact file gives its own object name, so the replica reads that back, and uploads the file if needed. Without state it knows of no upload, and does so for every file.
- **Cost:** Such a replica waits while the archive is down. It may upload a segment early, or one of a history that lost a recovery. A damaged file without state is still deleted.
- **Tests:** `a_moved_replica_without_state_repairs_the_archive_before_it_deletes_a_segment`, `a_replica_that_is_rebuilt_in_place_repairs_the_archive_before_it_deletes_a_segment`.
