# UY2: a withheld file that was paid in stages is unfunded

**Found by** a model tester of the restore runbook. Open: no fix was tried.

**Symptom.** A salary file was paid with `--allow-partial`, and its rejected row was retried after a paid employee had paid the employer. After a restore, `resend` withheld all
rows, because the same payees had got a bonus. The file then needed 2,000 of the employer's 1,880, and the employee's payment needed the first salary.
Repeating the runbook changed nothing. No money is lost. `af9cd2a` behaves the same.

**Cause.** `resend` leaves all withheld rows to their file, and `check_payer` in `crates/payroll/src/payroll.rs` requires funds for all pending rows at once.

**Remedy.** The operator [runs a file of only the first stage's rows](../../docs/backup.md#what-resend-cannot-pay), and continues the runbook.

**Test.** `known_issue_a_withheld_file_that_was_paid_in_stages_is_unfunded` in `crates/cli/tests/lost_transfers/mod.rs`, which shows it after a recovery and also checks the remedy.
