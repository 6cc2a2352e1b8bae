# Shard 0 cannot open without an archive that only an open shard 0 can set (open)

- **Found by:** a model tester of the archive and the recovery, on six real nodes with two shards.
- **Showed as:** Shard 0 was recovered from a copy that predated a move of the archive, while the nodes of shard 1 were down. They returned and took the
  [reverted map](recovery-reverts-map-changes.md). `recover-shard` exited with 3. `status` advised `set-archive`, which exited with 4 and `no_leader`. That repeated in 3 of 3 runs.
- **Cause:** Shard 0 reconciles from receipts that shard 1 has evicted to the new store. Before `set-archive` changes the map, it checks that the store is complete, at a cut
  that it takes with an audit. A reconciling shard answers no audit.
- **Wrong guess:** That the closed shard refuses the change of the map. In the simulator it commits that, and the shard of the worse variant then opens.
- **Workaround:** [`repair-archive --all --from NEW_URL`](../../docs/recovery.md#if-shard-0-stays-closed) copies the objects to the former store. The shard then opened in 3 of 3 runs, and no loss was seen.
- **Worse variant:** If the map has no archive and no node knows of one, the shard stays closed too (3 of 3). In the one run that tried them, `set-archive` exited with 4 and
  `repair-archive` refused. No command is known to help. The tester and the test delete the `cluster-map` files of shard 1 to get there; with them, the archive is merged and the shard opens.
- **Options:** None was tried, for lack of time. `set-archive` could check the store without a cut while a shard reconciles.
- **Test:** In the simulator's `recovered_map.rs`, `known_issue_a_reverted_move_keeps_the_map_shard_closed_if_it_needs_the_new_store` and
  `known_issue_a_lost_first_archive_keeps_the_map_shard_closed_if_it_needs_archived_receipts`. Each is followed by a test in which the receipts become readable, and the shard opens.
  The simulator has one store, so the first hides the uploads since the move, and its control restores them instead of running `repair-archive`.
