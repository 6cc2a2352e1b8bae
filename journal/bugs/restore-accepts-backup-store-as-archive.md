# `restore` accepted the backup's store as the archive

- **Found by:** a model tester of the operator's tools.
- **Showed as:** `restore URL --archive URL` succeeded, and the next `backup create URL` was refused. For a backup of 0.2.0 it reported 0 events after the cut, where the real archive had 983,040.
- **Cause:** Only `set-archive` checked for backups, and any marker made a store pass for the old archive.
- **Fix:** `--archive` is refused if its store has the restored backup and the marker of the cluster's backups. Comparing URLs would miss another path to the store.
  A store with only that marker is no old archive.
- **Limit:** A backup store with the markers of several clusters still passes for `--old-archive`.
- **Cost:** A store that 0.2.0 used for both must be passed as `--old-archive`, with another store as `--archive`.
- **Tests:** `restore_does_not_use_the_store_of_the_backup_as_an_archive` and `a_store_that_is_both_archive_and_backup_store_is_accepted_as_the_old_archive`.
