# R9. `restore` picked another cluster's backup

- **Found by:** a model tester, on real nodes of 0.2.0.
- **Showed as:** It restored the other ledger, with exit code 0 and a passing audit.
- **Cause:** It took the newest manifest of the store.
- **Fix:** It refuses to choose among clusters, or across a recovery. See [backup.md](../backup.md).
- **Cost:** Such a store needs `--backup ID`.
- **Test:** `restore_does_not_choose_among_clusters`, `restore_does_not_choose_between_a_cluster_and_a_copy_of_its_files`.
