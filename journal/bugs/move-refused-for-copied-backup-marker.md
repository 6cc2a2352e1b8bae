# The documented move was refused if the archive had held backups

- **Found by:** a model, by reading the upgrade steps.
- **Showed as:** Version 0.2.0 allowed backups in the archive's store. After a copy of its `markers/`, `set-archive` said that the new, empty store "holds the cluster's backups".
- **Cause:** The check took the backups' marker for the backups, and that marker is in `markers/` too.
- **Options:** An upgrade step that copies only the archive's marker would leave the documented command wrong for these clusters.
- **Fix:** The store must also have an object under `backups/`. If those were copied too, the refusal names the marker to delete.
- **Cost:** A store can become the archive while its first backup is being written. The next `backup create` refuses it.
- **Test:** `the_documented_move_leaves_an_archive_that_also_holds_backups`.
