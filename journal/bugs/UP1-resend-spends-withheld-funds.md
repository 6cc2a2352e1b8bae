# UP1: `resend` spent the funds of the salaries that it withheld

**Found by** a model tester of the payroll fixes.

**Symptom.** After a first restore, `resend` withheld five salaries and paid a later supplier out of their funds. The payroll file was then unfunded, and so
was the purchase that had funded the supplier. No repetition paid them.

**Cause.** A withheld transfer left its payer's queue. A fix for [abandoned histories](resend-pays-a-row-after-an-old-rewind.md) made that the rule for every regular salary.

**Fix.** That fix is undone. A transfer that is still withheld with `payee_already_paid`, `unknown_account` or `unknown_original` reserves its amount from its payer's later transfers and from fees.

**Options.** Stopping the payer's queue would also withhold transfers that have funds of their own. A payment to a closed account reserves nothing, since it can never be paid.

**Risks and cost.** The reservation only withholds more, and uses no id. A row that a rerun has paid under another id reserves its amount until it is removed from the list, as the command advises.

**Test.** `resend_reserves_the_funds_of_a_withheld_row_from_later_transfers` and `resend_pays_the_lost_row_of_a_regular_payee_after_a_first_rewind` in `crates/cli/tests/lost_transfers/mod.rs`.
Without the reservation, the first fails with the balances `[5000, 1000]` instead of `[0, 1000]`, and with the undone rule back the second fails because `resend` exits with 1 and withholds the row as `payee_already_paid`.
