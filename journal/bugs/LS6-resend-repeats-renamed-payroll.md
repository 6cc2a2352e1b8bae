# LS6, KA11: `resend` paid a payroll that was rerun under another name

- **Found by** a model tester.
- **Showed as** two salaries for each employee, with exit code 0.
- **Cause.** `resend` looked up only the ids and the claims of the row's own batch.
- **Fix.** It withholds a row whose payee a batch outside the list has paid since the recovery, whatever the amount, or may have paid if that batch's claims have expired. A bonus leaves the
  same records, so the operator decides, with `--allow-paid-payee`. After several recoveries it also compares the batches of the last day.
- **Cost.** One listing of the payer's batches for each listed batch, and a flag for a real bonus.
- **Remains.** Two batches that are both listed are both paid, as they were before the loss. A rerun is also missed if it starts while `resend` runs, or if it is over a day old and precedes a further recovery.
- **Test.** `resend_withholds_a_row_whose_payee_another_batch_has_paid_since_the_loss`.
