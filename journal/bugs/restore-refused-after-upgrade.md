# `restore` reported a recovery between backups of 0.2.0 and 0.3.0

- **Found by:** a model tester of the operator's tools.
- **Showed as:** Exit code 2 without `--backup ID`, for a cluster that was restored or recovered before either backup.
- **Cause:** A manifest of format 1 has no `recovery_count`, and its default of 0 was compared.
- **Fix:** If the counts differ, that of a format 1 backup is read from its checkpoints. Ignoring such backups would have accepted a copy of the cluster's files.
- **Cost:** For such a cluster, `restore` without `--backup ID` reads the checkpoints of each format 1 backup.
- **Tests:** `restore_takes_the_newest_backup_of_a_cluster_that_was_restored_before_its_upgrade` and `restore_does_not_choose_between_a_cluster_and_a_copy_of_its_files`.
