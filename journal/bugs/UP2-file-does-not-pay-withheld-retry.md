# UP2: the file did not pay a withheld row whose rejection was in the backup

**Found by** a model tester of the payroll fixes.

**Symptom.** A restore lost a row's retry, but not its rejection. `resend` withheld the retry, and the file reported the row as `rejected`. An operator who removed it from the list, as told, left it unpaid.

**Cause.** A fix for [abandoned histories](resend-pays-a-row-after-an-old-rewind.md) withheld every regular salary, and only `--retry-rejected` derives a rejected row's next id.

**Fix.** That fix is undone, so `resend` pays the row. For a row that is still withheld, the runbook and the command's advice name `--retry-rejected` on a file of only such rows,
and say to remove a row only once it is paid.

**Test.** `resend_pays_the_lost_row_of_a_regular_payee_after_a_first_rewind` in `crates/cli/tests/lost_transfers/mod.rs`.
With the undone rule back, it fails because `resend` exits with 1 and lists the row as `withheld`, `payee_already_paid`.
