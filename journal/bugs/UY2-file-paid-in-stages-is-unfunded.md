# UY2: a withheld file that was paid in stages is unfunded

**Found by** a model tester of the restore runbook. Open.

**Symptom.** A salary file was paid with `--allow-partial`, and its rejected row was retried after a paid employee had paid the employer. After a restore, `resend` withheld all
rows, because the same payees had got a bonus. The file then needed 2,000 of the employer's 1,880, and the employee's payment needed the first salary.
Repeating the runbook changed nothing. No money is lost. `af9cd2a` behaves the same.

**Cause.** `resend` leaves all withheld rows to their file, and `check_payer` in `crates/payroll/src/payroll.rs` requires funds for all pending rows at once.

**Failed attempt.** `check_payer` skipped the check of funds if the payer's shard had been rewound. On real nodes, the run then paid the first stage and got the other row rejected.
With the rows in the other order, it paid the second stage out of the first one's funds, which leaves the first salary and the purchase to fund each other.
It also paid a part of an unfunded file that had never been run, without `--allow-partial`. `an_unfunded_file_pays_no_row_after_a_recovery` shows that.
Only the list has the order of the stages, and `resend` cannot pay its rows without [the risk of paying twice](P1-resend-bypasses-payroll-guards.md).

**Remedy.** The operator [runs a file of only the first stage's rows](../../docs/recovery.md#resend), and continues the runbook.

**Test.** `known_issue_a_withheld_file_that_was_paid_in_stages_is_unfunded` in `crates/cli/tests/lost_transfers/mod.rs`, which shows it after a recovery and also checks the remedy.
