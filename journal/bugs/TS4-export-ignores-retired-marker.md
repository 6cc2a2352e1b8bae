# `restore --export` reports 0 later events from a retired store (open)

- **Found by:** a model tester of the archive and the recovery, on real nodes, in 3 of 3 runs.
- **Showed as:** After a backup, a move of the archive and 139,264 more transfers, `restore --export` said that the former store holds 0 events after the cut,
  exported no row and exited with 0. Without the move it exported 122,880 rows.
- **Cause:** The backup names the former store. `LaterHistory::find` lists its markers, but does not read them, although one says where the archive has moved.
- **Options:** None was tried, for lack of time. `restore` could refuse a retired store, or name the new URL. Following the marker could read a drill's store, since a drill can retire the live one.
- **Workaround:** [`--old-archive NEW_URL`](../../docs/backup.md#history-after-the-cut).
- **Test:** `known_issue_restore_exports_nothing_from_a_retired_store_without_a_warning`, which first checks the workaround.
