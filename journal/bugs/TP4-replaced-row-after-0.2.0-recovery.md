# After a recovery under 0.2.0 and an upgrade, a rerun paid a replaced row

- **Found by:** a model tester of payroll, on real nodes.
- **Showed as:** A row of 200.00 was rejected and replaced by a transfer of 210.00. 0.2.0 recovered the shard. After the upgrade, the rerun paid the row too.
- **Cause:** 0.2.0 stored no time of reopening, so the shard reports that of the cut. The batch's restored row was later, so the
  [guard](rerun-pays-a-row-whose-rejection-was-lost.md) took the batch for a new one, and required the same amount.
- **Fix:** For such a rewind, a batch predates it if it began within the payer's debits without stored rows, which include all from before the upgrade.
- **Options:** Reporting the upgrade as the reopening would also check every new batch against a statement of any age, for 7 days.
- **Cost:** A batch that began between the recovery and the upgrade gets the stricter guard too.
- **What remains:** For a batch that left no trace, the 7 days start at the cut, and do not apply if 0.2.0 did not know the cut.
- **Test:** `a_batch_from_before_the_upgrade_predates_a_rewind_without_a_reopening_time`, against a mock shard. The remainder has
  `known_issue_a_batch_without_a_trace_is_unguarded_if_0_2_0_did_not_know_the_cut` and `known_issue_a_batch_without_a_trace_is_unguarded_if_the_cut_of_0_2_0_is_over_7_days_old`.
