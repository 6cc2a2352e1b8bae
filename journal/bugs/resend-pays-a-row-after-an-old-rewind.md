# `resend` paid a retried row twice after an older rewind

**Found by.** The model that fixed [CL9](CL9-resend-pays-twice-after-hidden-rewind.md).

**How it showed.** A rewind lost a row's second id, and a rerun paid its first. After another rewind over 7 days later, `resend` paid the listed second id too.

**Cause.** It looked for a rerun only since the rewinds of the last 7 days.

**Fix.** A shard reports all its rewinds, and `resend` reads from the first. If the start of that one is unknown, it reads the whole statement.
It also withholds a row whose payee a payroll paid the same amount in the day before that rewind, as a run would.

**Options.** An id shows neither its batch nor its time, so nothing tells an old row from this month's. Withholding after any payroll debit ever
would leave `resend` no regular salary to pay after a first restore.

**Cost.** From a shard's second rewind on, the rows of regular payees are withheld, and their files pay them. The longer read can need the archive.

**Follow-up.** A model that read this fix found that `resend` skipped the statement if a second rewind had lost the rerun's batch, and its restored debits
had expired. It now asks whether the payer ever had such a debit. `resend_withholds_a_row_whose_rerun_has_left_only_an_expired_restored_debit` shows it against a mock shard.

**Left open.** A restore can return to a history that an earlier restore had abandoned, and that knows of neither. A row that both histories paid
under different ids is paid again if the other's list is resent, and the restored payment has another amount or is over a day older than the cut.

**Undone attempt.** `fab392e` closed that case by withholding a row if its payer had ever paid its payee one. An abandoned history looks like any other, so that also
held after every first restore or recovery, and the runbook left salaries unpaid: [UP1](UP1-resend-spends-withheld-funds.md), [UP2](UP2-file-does-not-pay-withheld-retry.md)
and [UP5](UP5-file-of-withheld-salaries-is-refused.md). That is worse than a bug which needs a list from another history. An id is a hash, so the second id of last month's
row looks like the first id of this month's, and a fix needs the list to name each row's batch and reference.

**Test.** `resend_withholds_a_row_whose_rerun_precedes_the_rewind` and `resend_withholds_a_retried_row_that_a_rerun_has_paid_before_a_second_rewind` in
`crates/cli/tests/payroll_batches.rs`, and `an_earlier_rewind_is_listed_after_the_claim_retention_time` in `crates/ledger/tests/ledger/payroll.rs`.
`known_issue_resend_pays_a_row_of_another_history_whose_amount_was_corrected` and `known_issue_resend_pays_a_row_that_another_id_paid_over_a_day_before_the_cut` show the rest.
