# The steps after a restore paid a rejected payroll row

**Found by.** A model tester of payroll.

**How it showed.** After the cut, a row was cancelled, or rejected for a closed payee or too little money, and the employee was paid in
another way. The steps of docs/backup.md, in their order, paid the row too. So did a rerun after `recover-shard`.

**Cause.** A rewind loses rejections, so the row was pending. The steps ran the files before the cancels and closures, and none repeated
a rejection.

**Fix.** Only the procedure changes: it first cancels each pending row whose last result was a rejection, and runs the files last.

**Left open.** A rerun without that step still pays the row. No surviving state tells it from a row that was never sent. Refusing payees of
any transfer since the rewind would miss a payment to a new account or outside the ledger, and would refuse unrelated rows.

**Test.** `a_cancel_replaces_the_lost_rejection_of_a_row` checks the procedure, and `known_issue_a_rerun_pays_a_row_whose_rejection_was_lost`
shows the rest. Both are in `crates/cli/tests/payroll_batches.rs`.
