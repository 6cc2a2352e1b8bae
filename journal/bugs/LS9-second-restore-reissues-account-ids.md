# LS9 (KA7): a second restore issued the first one's account ids

- **Found by** a model tester.
- **Symptom.** After 16,384 new accounts of a later asset, a second restore of the same backup gave their ids to other customers.
- **Cause.** Only the clock separated the two, by 400 ids per second.
- **Fix.** `restore` reserves its ids in the backup store. See [the design](../recovered-ids.md).
- **Cost.** `restore` writes a small object to the store. A read-only store needs `--without-reservation`. A store allows about 420 reservations.
- **Open.** A recovery that follows a lost recovery has no store to ask: `known_issue_a_recovery_reissues_ids_that_a_lost_recovery_created_in_bulk`.
- **Test.** `two_restores_of_one_backup_issue_different_account_ids`, in `crates/cli/tests/cli/backup/assets.rs`, and those in `crates/backup/src/account_ids.rs`.
