# No backup succeeds after an accepted loss of archived history (open)

- **Found by:** a model tester, on real nodes.
- **Trigger:** Create a cluster with `--archive` and `--local-history-mib 1`, and back it up. Write segments, wait for their eviction, and delete the archive. Run `repair-archive --from BACKUP --all --accept-data-loss`, as the command advises. In the control, the backup has those segments.
- **Showed as:** Transfers continue, but every `backup create` exits with 3 (retry later), with or without `--quick`. So no later transfer or balance can be backed up. The cluster never becomes `healthy`, which each restart and upgrade waits for.
- **Promise:** `--accept-data-loss` puts a replaced store to use. No document says that backups end. The loss itself is no bug.
- **Cause:** `repair_archive` writes only the store's marker, and no shard records the accepted gap. So `copy_objects_with_check` in `history/archive/copy.rs` ends every copy with the damage of the first lost segment.
- **Fix to try:** Commit the lost ranges to the shard's manifest, under a new cluster version. Copies, verification, restores, the scrubber and health then skip them. A lookup of an id that may be in a gap must still get no answer, or a resend could pay twice. No fix has been attempted.
- **Test:** `known_issue_no_backup_succeeds_after_an_accepted_loss_of_archived_history`.
