# One unreadable object stops all backups to its store

- **Found by:** a model tester, on real nodes.
- **Trigger:** Create a backup with a segment in a directory. Make `read` and `pread64` of that segment's inode fail with EIO, for example with an `LD_PRELOAD` library. A flipped bit on a MinIO server's disk has the same effects. In the control, a bit of the file is flipped instead.
- **Showed as:** `backup verify` always exits with 3 (retry later), gives no verdict and checks no further object. Every later `backup create` exits with 3 instead of writing the object again. `--quick` exits with 0 for a backup that cannot be restored. In the control, verify, create and verify exit with 1, 0 and 0.
- **Promise:** `backup verify` exits with 1 if an object is damaged or missing, and `backup create` copies what is missing or damaged.
- **Cause, before the fix:** `StorageError::from_object_error` takes every read error but `NotFound` for an outage. `copy_objects_with_check` and `verify_copy` in `history/archive/copy.rs` handle only `DamagedObject`, and `put_object` must read an existing object before it replaces it.
- **Fix:** That of [the archive](TO1-unreadable-archived-object-cannot-be-repaired.md). `--quick` still reads no segment.
- **Tests:** `a_backup_replaces_an_unreadable_object` and `an_unreadable_object_of_a_backup_is_reported_as_damaged`.
