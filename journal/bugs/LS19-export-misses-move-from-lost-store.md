# LS19 (KA32). `restore --export` silently missed a move with `--old-store-lost`

- **Found by:** a model tester.
- **Showed as:** The former store returned after the cluster was lost. The export exited with 0, and had no row.
- **Cause:** No store that the backup names had a record of the move.
- **Fix:** `backup create` adds its store's URL to the cluster map before it uploads. Such a move is recorded in each of those stores after its commit, and the export reads the records beside its backup.
- **Options:** A retry of the former store's record cannot help if that store returns after the cluster's loss. A required option for the backup's URL leaves the others out.
- **Cost:** A map extension of cluster version 9, with the 32 newest URLs.
- **Limit:** A store of backups that cannot be written, or that was last used before version 9, gets no record. The command says so, since a deleted store must not block a move.
- **Test:** `an_export_follows_a_move_from_a_store_that_was_declared_lost_and_has_returned`.
