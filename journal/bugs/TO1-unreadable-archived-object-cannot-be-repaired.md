# An unreadable archived object cannot be repaired (open)

- **Found by:** a model tester, on real nodes with MinIO.
- **Trigger:** Create one shard with `--archive s3://... --local-history-mib 1`, and set `scrub_interval_ms = 1000`. Write two segments, wait for their eviction, and create a backup. Flip one bit of the first segment's `part.1` on MinIO's disk. MinIO then ends every download of that object early. Delete the second object. In the control, the first object is deleted too, and the repair succeeds.
- **Showed as:** The nodes report an outage, so neither `status` nor `BursaArchiveDamaged` names the object. `repair-archive` exits with 0 and repairs nothing, and `--all` exits with 1, although the backup has an intact copy. Lookups of those transfers get 503 until the object is deleted with another tool. The scrubber misses the deleted second object.
- **Promise:** `repair-archive` replaces damaged objects from a backup.
- **Cause:** `StorageError::from_object_error` takes every read error but `NotFound` for an outage, so no replica lists the object for `repair_archive`. `put_object` must read an existing object before it replaces it. `start_scrub` in `history_maintainer/archiver.rs` retries `unreadable_segment` instead of continuing its pass.
- **Fix to try:** The name is the digest, so `put_object` can replace an object that it cannot read. Report an object that stays unreadable while others of its store can be read, and let the scrubber continue past it. [Backups](TO2-unreadable-object-stops-backups.md) have the same cause. No fix has been attempted.
- **Test:** `known_issue_an_unreadable_object_is_not_repaired_from_an_intact_copy` covers the repair. The report and the scrubber have none.
