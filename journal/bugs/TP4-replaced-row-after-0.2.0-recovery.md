# After a recovery under 0.2.0 and an upgrade, a rerun paid a replaced row

- **Found by:** a model tester of payroll, on real nodes.
- **Showed as:** A row of 200.00 was rejected and replaced by a transfer of 210.00. 0.2.0 recovered the shard. After the upgrade, the rerun paid the row too.
- **Cause:** 0.2.0 stored no time of reopening, so the shard reports that of the cut. The batch's restored row was later, so the
  [guard](rerun-pays-a-row-whose-rejection-was-lost.md) took the batch for a new one, and required the same amount.
- **Fix:** For such a rewind, a batch predates it if it began within the payer's debits without stored rows, which include all from before the upgrade.
- **Options:** Reporting the upgrade as the reopening would also check every new batch against a statement of any age, for 7 days.
- **Cost:** A batch that began between the recovery and the upgrade gets the stricter guard too.
- **A batch without a trace:** Its 7 days started at the cut, so it was unguarded if the cut was older or unknown. A shard with such a rewind now keeps that
  guard on until its timeline, which starts at its last snapshot before the upgrade, covers 7 days. The reopening precedes that snapshot.
- **Risks:** Only the answer to a listing changes, and no stored state. For those 7 days, a new batch reads the statement from the cut on, and an ordinary
  transfer of a row's amount refuses it until `--allow-repeated-payee`. The guard could have stayed on for good, so the ledger's test checks that it ends.
- **Test:** `a_batch_from_before_the_upgrade_predates_a_rewind_without_a_reopening_time` and `a_batch_without_a_trace_is_guarded_if_the_cut_of_0_2_0_is_old_or_unknown`,
  against a mock shard, and `an_unlisted_rewind_guards_new_batches_for_the_claim_retention_time_after_the_upgrade` in the ledger's tests.
