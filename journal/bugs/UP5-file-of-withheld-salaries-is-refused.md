# UP5: after a recovery, the file of the withheld salaries was refused

**Found by** a model tester of the payroll fixes.

**Symptom.** `resend` withheld the lost salaries of regular payees. Their file paid nobody if the payer had also sent one of them an ordinary transfer, or if a late
joiner's account had lost its external id.

**Cause.** A fix for [abandoned histories](resend-pays-a-row-after-an-old-rewind.md) left every regular salary to its file, whose guards are strict after a rewind.

**Fix.** That fix is undone, so `resend` pays those rows. For a row that is still withheld, the runbook names the remedy for each refusal.

**Test.** `resend_pays_the_lost_row_of_a_regular_payee_after_a_first_rewind` in `crates/cli/tests/lost_transfers/mod.rs`.
With the undone rule back, it fails because `resend` exits with 1 and lists the row as `withheld`, `payee_already_paid`.
