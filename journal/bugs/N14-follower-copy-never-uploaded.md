# N14. A damaged object was not repaired from the followers, and a drain deleted their copies

- **Found by:** a model tester of the storage.
- **Showed as:** Two followers had the intact file while reads got 503. After both were drained, no intact copy was left.
- **Cause:** Only the leader knew of the damage and repaired only from its own disk. A removed replica deleted its segments without reading anything back.
- **Fix:** A replica announces an object that it cannot repair, and each peer checks it and uploads its file, merged page by page with the object. A removed replica reads back each segment that the leader reports as archived, and repairs it, before it deletes anything. Fetching the peers' files to the leader was rejected, since it needs a second repair state for segments that the leader does not hold. So was refusing a drain while the shard is `damaged`, which misses damage that nobody has read.
- **Cost:** A replica move downloads its local archived history once, at most 16 segments per 500 ms. While the archive is down or full, such a replica keeps its files and `drain-node` waits. Every replica reads a lasting damaged object every 2 s.
- **Test:** `a_follower_repairs_an_object_whose_file_the_leader_lacks`, `a_moved_replica_deletes_its_segments_only_once_the_archive_has_them`, `an_object_and_a_file_with_different_damaged_pages_repair_the_object`.
