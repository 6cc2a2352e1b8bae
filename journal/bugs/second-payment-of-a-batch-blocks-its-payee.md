# A batch's restored second payment to a payee blocked that payee for 7 days

**Found by.** A model tester of payroll.

**How it showed.** A second file of a batch paid a payee again, with `--allow-repeated-payee`. After a recovery or a `resend` had restored
that debit, running both files did not release the payee, so the next batch was refused without the same flag. `payroll list` omitted the payment.

**Cause.** Restored debits were only counted per payee. A claim released them only when it added the payee to the batch, which is what made
it safe to repeat, and the first file had added the payee already.

**Fix.** The shard stores each restored debit with its id. A run claims its rows by id, and one update releases the debit and adds it to the batch's
payments, so a repetition changes nothing. Debits that earlier formats have restored keep their counts, and are claimed by payee until they expire.

**Options.** Releasing a claimed payee's debit is not idempotent: a retransmitted or repeated claim would release another batch's debit,
and leave that row unguarded. Counting only debits later than the batch's last fails if both files were restored together.

**Cost.** 40 bytes per restored debit instead of 16 per payee, two requests, and the new formats of [N83](N83-version-8-id-counts-as-payroll.md).
A run that has paid rows reads its batch once more.

**Test.** `a_second_file_releases_its_restored_payment_to_a_claimed_payee` in `crates/cli/tests/payroll_batches.rs`, and
`two_claims_in_one_entry_release_one_restored_debit` in `crates/ledger/tests/ledger/payroll.rs`.
