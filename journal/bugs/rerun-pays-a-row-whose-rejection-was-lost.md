# The steps after a restore paid a rejected payroll row

**Found by.** A model tester of payroll.

**How it showed.** After the cut, a row was cancelled, or rejected for a closed payee or too little money, and the employee was paid in
another way. The steps of docs/backup.md, in their order, paid the row too. So did a rerun after `recover-shard`.

**Cause.** A rewind loses rejections, so the row was pending. The steps ran the files before the cancels and closures, and none repeated
a rejection.

**Fix.** After a rewind, a run reads the payer's statement from the cut on, and refuses a pending row whose payee another transfer has paid. Its
message has the `cancel` command for the row. For a batch with a trace from before the shard reopened, any ordinary transfer counts, and another
batch's row of the same amount. A batch without one may be new, so only an ordinary transfer of the same amount counts, for 7 days. The procedure
also cancels each pending row whose last result was a rejection, and runs the files last.

**Options.** Refusing every pending row after a rewind would catch all cases, but every rerun would then need a flag, which operators would pass
by habit. It would also refuse each payer's first new batch, since a lost batch leaves no record. Refusing a new batch for a transfer of any amount would bring
back [N83](N83-version-8-id-counts-as-payroll.md) for every id.

**Cost.** A read of the statement in those runs, which can need the archive. An unrelated transfer can refuse a row, until `--allow-repeated-payee`.

**Left open.** A row that was withdrawn, or paid outside the ledger or to another account, is still paid.

**Attempt.** A run refused every pending row of a batch with a trace from before the rewind. That withheld the cancelled row of the expected failure below, but still paid
it once all of the batch's payees were on the payer's shard, since the batch then leaves no trace. It also failed six tests, most of which resume a batch after a rewind. Their only way on
would be `--allow-repeated-payee`, which turns off the guards against paying a payee twice. `--retry-rejected` cannot serve, since it pays the rows that the operator has just cancelled. It was undone.

**Why no rule can decide it.** Take two histories that are equal up to the cut. In the first, a row is cancelled after the cut. In the second, it is never sent. A cancel or a rejection sends
nothing to another shard, so the rewind leaves the same state in both, and the run gets the same file. It must pay the row in the second history, or no payroll works after a rewind.
So it pays it in the first. Only the operator's records tell them apart, and `cancel` is how the procedure enters those.

**Test.** In `crates/cli/tests/payroll_batches.rs`: `a_rerun_refuses_a_replaced_row_whose_rejection_was_lost`, `a_cancel_replaces_the_lost_rejection_of_a_row`
for the procedure, and `known_issue_a_rerun_pays_a_row_whose_cancel_was_lost_without_a_replacement` for the rest.
