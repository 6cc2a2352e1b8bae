# A payer's cancel of its own payroll row reported only another payer's transfer

**Found by** a model tester of the clients, on real nodes.

**Showed as.** A paid B in a batch, and B cancelled its own row with the same batch name and reference. `bursa cancel` said "This id has moved money" and
advised cancelling as A, although B's row was cancelled.

**Cause.** A row's id omits the payer, and the message assumed that the payee of an id never uses it as a payer.

**Options.** Other ids would make existing batches payable again. Exit code 0 would break ID13: a pending row need not be stored, so the request and the
ledger's state are the same as when A's operator names the payee by mistake.

**Fix.** Only the caller can tell the two apart, so it says so with [`--as-payer`](cancel-skips-statement-lines.md), which the payroll page uses. That exits with 0.
Without the flag, the message states both facts and names the flag, and the exit code is 1.

**Cost.** None.

**Test.** `cancel_of_a_payroll_id_that_two_payers_share_reports_both_rows` in `crates/cli/tests/cancel.rs`.
Expected to fail: `known_issue_a_cancel_of_a_payroll_id_that_two_payers_share_needs_as_payer`.
