# UO5. `restore` chose between two backups of 0.2.0 that a recovery separates

- **Found by:** a model tester of the operator's tools, with the 0.2.0 binary.
- **Showed as:** Without `--backup`, it restored the backup of a test copy, which lacked 10 of 10 payments of the original.
- **Cause:** It read the checkpoints only if the manifests' counts of recoveries differed. Format 1 has no count, so two such manifests never did.
- **Fix:** It reads the checkpoints of every format 1 backup, unless that is the only backup.
- **Cost:** Those reads. One that is unreadable makes the command ask for `--backup`, which skips them all.
- **Test:** `restore_does_not_choose_between_a_cluster_and_a_copy_of_its_files`, which now converts all its manifests.
