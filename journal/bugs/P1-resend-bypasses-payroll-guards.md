# P1, P3, P4, P5: `resend` paid payroll rows outside every guard

**Found by.** A model tester of payroll. The races and the second rewinds were found by reading the fix.

**How it showed.** After a rewind, a rerun paid a retried row under its first id, and `resend` then paid its second (P1). Resent rows
were paid again under another name or reference if the payer had an earlier batch (P5), if the list had a `reference` column (P4), or
once another batch had claimed their payees (P3).

**Cause.** `resend` sent rows as plain transfers, which check no claim and leave none.

**Fix.** On a rewound shard it sends them as `PayrollAction::Resend`. The entry of each debit also makes it a restored debit, which
blocks its payee until its batch claims it. If a batch may have paid since the rewinds of the last 7 days, `resend` first reads the payer's
statement, and withholds a row whose payee has got a payroll debit since. After two rewinds it also withholds rows with equal payees and amounts.

Both sides read the history before they pay, so each request names a count from before that read: `Resend` the payer's paid rows, and
`Pay` its restored debits. The leader compares them with the state and with the entry that it builds. An entry with either is a barrier,
so none is in flight. A recovery that may be the second restores a row with a reference as a payroll debit too.

**Options.** Leaving all payroll ids to the rerun would never pay an ordinary transfer with a version 8 id. An id shows neither its row nor
its batch, so `resend` cannot claim for the right one. Matching amounts too would miss a corrected row. Counting every plain transfer with
a payroll id as restored would let transfers on any shard grow its memory. Reading the statement from the first rewind ever would withhold
every salary for good.

**Wrong guesses.** The first version relied on the restored debit to stop a concurrent run, which `--allow-repeated-payee` ignores, and which
a payment in the same entry does not see. It also left `Resend` out of `get_transfers`. That skipped the authorization of each transfer,
so a `transfer` token could have burnt money, and the lookup of old ids and admission control. And it took a debit whose id
is listed for another row's, though a list may have the rerun's ids too.

**Cost.** A new request and a new variant of `BatchUpdate`. Snapshots have a count per payer with restored debits, and a list of rewinds.
A run that spans a recovery or a `resend` of its payer has to be repeated. A withheld row may belong to another batch, and is then
paid by its file. A resent ordinary transfer with a version 8 id blocks its payee for payrolls for 7 days, also with a reference
([N83](N83-version-8-id-counts-as-payroll.md)).

**Later.** A shard may not know of its earlier rewind, so [CL9](CL9-resend-pays-twice-after-hidden-rewind.md) compares lost rows after any rewind.

**Test.** In `crates/cli/tests/payroll_batches.rs`: `resend_withholds_a_retried_row_*`, `resent_rows_are_guarded_until_their_own_batch_claims_them`,
`a_run_that_allows_repeated_payees_does_not_pay_a_row_that_was_resent_meanwhile` and `a_row_that_was_resent_with_a_reference_is_guarded_after_a_second_recovery`.
In `crates/ledger/tests/ledger/payroll.rs`: `a_concurrent_run_and_resend_pay_a_row_once`. The scope table of `crates/cli/tests/scopes.rs` has the request.

A plain transfer with a payroll id also left its payer unmarked if a batch of that payer paid in the same entry. The entry's debits are now counted:
`a_plain_payroll_id_in_the_entry_of_a_batch_payment_marks_its_payer` in `crates/ledger/tests/ledger/payroll.rs`.
