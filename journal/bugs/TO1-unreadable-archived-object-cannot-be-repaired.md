# An unreadable archived object cannot be repaired

- **Found by:** a model tester, on real nodes with MinIO.
- **Trigger:** Create one shard with `--archive s3://... --local-history-mib 1`, and set `scrub_interval_ms = 1000`. Write two segments, wait for their eviction, and create a backup. Flip one bit of the first segment's `part.1` on MinIO's disk. MinIO then ends every download of that object early. Delete the second object. In the control, the first object is deleted too, and the repair succeeds.
- **Showed as:** The nodes report an outage, so neither `status` nor `BursaArchiveDamaged` names the object. `repair-archive` exits with 0 and repairs nothing, and `--all` exits with 1, although the backup has an intact copy. Lookups of those transfers get 503 until the object is deleted with another tool. The scrubber misses the deleted second object.
- **Promise:** `repair-archive` replaces damaged objects from a backup.
- **Cause, before the fix:** `StorageError::from_object_error` takes every read error but `NotFound` for an outage, so no replica lists the object for `repair_archive`. `put_object` must read an existing object before it replaces it. `start_scrub` in `history_maintainer/archiver.rs` retries `unreadable_segment` instead of continuing its pass.
- **Fix:** A read whose response arrives and whose body then fails is repeated. If that happens twice, the store is up, so the object counts as damaged. The scrubber, the report and the repair then treat it like one with a wrong digest, and `put_object` replaces it. A timeout stays an outage.
- **Options:** Reading another object as a control needs one that is known to be intact. One failure alone would report every broken connection as damage.
- **Cost:** A proxy that breaks off every download is reported as damage. A server that refuses the object before its response, with a 500, still counts as an outage.
- **Tests:** `an_object_is_unreadable_only_if_the_server_breaks_off_two_downloads` and `an_unreadable_object_is_repaired_from_an_intact_copy`.
