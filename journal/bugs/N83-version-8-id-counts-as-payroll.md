# N83: an ordinary transfer with a version 8 id counted as a payroll debit

**Found by.** A model tester of payments.

**How it showed.** After such a transfer, a payroll with its payee and amount was refused for a day. After a recovery, one with its
payee was refused for 7 days. No money moved wrongly, and a flag overrode each.

**Cause.** A row's id is a hash, and neither the history nor a receipt said whether a payroll made it.

**Fix.** The leader knows whether a debit comes from a payroll request. It sets `Details::is_non_payroll` on every other payment that would
count as a row, and details travel with the receipt. `DetailedRecord::is_payroll_debit` is now the one test, for recoveries, the guards and `resend`.
The mark is on the ordinary transfers, so the rows of every earlier version stay guarded, and no id changes. It takes the third value of the
byte that said whether a record is a leg, so all earlier data reads as it is.

**Options.** A first attempt only narrowed the test to the standard variant and to transfers without details. Blocking only rows of the same amount
would pay a corrected row twice. Ids with a check value would change every row's id. State on the payer's shard is lost with the debit. An empty
reference as the mark would fit the old layout, but an older node would report a resend as `id_conflict`.

**Cost.** Directory format 6, log format 4, ledger snapshot format 6, and version 4 of both protocols. A payment with a version 8 id has
details. A row that is paid by hand, as a plain transfer under its id, still counts as paid for its own batch, but no longer for the comparison with others.

**Left open.** A transfer from before the upgrade has no mark. Nor has one that `resend` pays: its only trace is a line of the list, which is the
same for a row. Treating it as ordinary would undo [P1](P1-resend-bypasses-payroll-guards.md). `bursa transfer --id` avoids it.

**Test.** In `crates/cli/tests/payroll_batches.rs`: `an_ordinary_transfer_with_a_version_8_id_is_no_payroll_debit`,
`a_restored_ordinary_transfer_with_a_version_8_id_is_no_payroll_debit`, and
`known_issue_resend_takes_an_ordinary_transfer_with_a_version_8_id_for_a_payroll_row` for the rest.
