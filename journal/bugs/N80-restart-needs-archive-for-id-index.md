# N80. After a restart, new random ids needed the archive

- **Found by:** a model tester of the nodes.
- **Showed as:** With a multiple of 16 segments, all evicted, a restart during an outage made every new random id `unknown`.
- **Cause:** The id index compares the last segment's digest at load, and only the archive had it. The case seemed fixed only because it stops restarting nodes once the cluster is not `healthy`.
- **Fix:** The snapshot keeps the digest of the last segment that has left memory. Keeping that segment local would break the limit on local history.
- **Cost:** Such a history snapshot has version 4. An older snapshot needs the archive until the next segment.
- **Test:** `the_id_index_loads_without_the_archive_although_every_segment_is_folded_and_evicted`.
