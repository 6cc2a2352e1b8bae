# `restore --export` reported 0 later events from a retired store

- **Found by:** a model tester of the archive and the recovery, on real nodes, in 3 of 3 runs.
- **Showed as:** After a backup, a move of the archive and 139,264 more transfers, `restore --export` said that the former store holds 0 events after the cut,
  exported no row and exited with 0. Without the move it exported 122,880 rows.
- **Cause:** The backup names the former store. `LaterHistory::find` listed its markers, but did not read them, although one says where the archive has moved.
- **Fix:** It reads them. `--export` from a retired store is refused before anything is written, unless `--old-archive` names that store. Every report on such a store names the next URL.
- **Options:** Following the marker could read a drill's store, since a drill can retire the live one. Refusing an explicit `--old-archive` too would leave no way to export
  if the later store is lost. The backup lacks the archive's id, so the retired marker of another cluster in the same store also counts.
- **Risk:** A wrong refusal could block a restore. Only `--export` is refused, and the test exports from the retired store with the option that the message names.
- **Cost:** One read per marker.
- **Limit:** A store that was never retired shows no move.
- **Test:** `restore_exports_from_a_retired_store_only_if_old_archive_names_it`.
  Expected to fail: `known_issue_an_export_misses_a_move_that_did_not_retire_the_former_store`.
