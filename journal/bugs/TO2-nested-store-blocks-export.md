# TO2. A nested backup store or a damaged manifest blocked `restore --export`

- **Found by:** a model tester of the operator's tools.
- **Showed as:** After `backup create ARCHIVE/backups`, every `restore --export` exited with 2.
- **Cause:** To tell an archive from a backup store, the export read every manifest under the archive's `backups/`, and failed on any unreadable one. Each directory of a nested store counted as a backup.
- **Fix:** Only `backups/ID/DIGEST` is a manifest. The check takes just the cluster id from it, which survives damage elsewhere, and skips a manifest that shows none.
- **Options:** Refusing a nested store would not help those that exist. Skipping every damaged manifest would let one flipped bit make a backup store of two clusters pass as an archive.
- **Cost:** Such a store passes if no manifest of the other cluster shows its id, as it does once those manifests are deleted. An I/O error on a manifest still fails the export.
- **Test:** `a_nested_backup_store_or_a_damaged_manifest_in_the_archive_does_not_block_an_export`, `restore_does_not_choose_among_clusters`.
