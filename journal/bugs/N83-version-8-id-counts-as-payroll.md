# N83: an ordinary transfer with a version 8 id counts as a payroll debit (open)

**Found by.** A model tester of payments.

**How it showed.** After such a transfer, a payroll with its payee and amount is refused for a day. After a recovery, one with its
payee is refused for 7 days. No money moves wrongly, and a flag overrides each. `resend` may withhold such a transfer
like a payroll row.

**Cause.** A row's id is a hash, and neither the history nor a receipt says whether a payroll made it.

**Fix.** Only narrowed: an id must also have the standard variant, and a transfer with a reference, a refund or legs no longer
counts in the guards. A reference does not help a transfer that [`resend`](P1-resend-bypasses-payroll-guards.md) may have paid.

**Options.** Blocking only rows of the same amount would pay a corrected row twice after a recovery. Ignoring plain transfers
would unguard the batches of 0.1.0, and rows that `resend` has paid. Ids with a check value would change every row's id. A mark in
the receipt is the real fix for the recovery, and changes the formats of receipts, segments and events; it was not built.

**Test.** `known_issue_an_ordinary_transfer_with_a_version_8_id_counts_as_a_payroll_debit` in
`crates/cli/tests/payroll_batches.rs`.
