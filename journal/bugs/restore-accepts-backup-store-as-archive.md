# `restore` accepted the backup's store as the archive

- **Found by:** a model tester of the operator's tools.
- **Showed as:** `restore URL --archive URL` succeeded, and the next `backup create URL` was refused. For a backup of 0.2.0 it reported 0 events after the cut, where the real archive had 983,040.
- **Cause:** Only `set-archive` checked for backups, and any marker made a store pass for the old archive.
- **Fix:** `--archive` is refused if its store has the restored backup and the marker of the cluster's backups. Comparing URLs would miss another path to the store.
  A store is no old archive if each marker is the id of that cluster, or of a cluster with a backup in it. The first fix checked only the former, and a tester passed a store that two clusters shared.
- **Limit:** A backup store still passes for `--old-archive` if it has the marker of another cluster and none of its backups, as after a failed first backup.
- **Cost:** A store that 0.2.0 used for both must be passed as `--old-archive`, with another store as `--archive`. `restore` reads every manifest in the old archive, and cannot export from it while one is unreadable.
- **Tests:** `restore_does_not_choose_among_clusters`, `restore_does_not_use_the_store_of_the_backup_as_an_archive` and `a_store_that_is_both_archive_and_backup_store_is_accepted_as_the_old_archive`.
  Expected to fail: `known_issue_a_backup_store_with_a_foreign_marker_passes_for_the_old_archive`.
