# Open: a batch's restored second payment to a payee blocks that payee for 7 days

**Found by.** A model tester of payroll.

**How it shows.** A second file of a batch pays a payee again, with `--allow-repeated-payee`. After a recovery or a `resend` has restored
that debit, running both files does not release the payee, so the next batch is refused without the same flag. `payroll list` omits the payment.

**Cause.** Restored debits are only counted per payee. A claim releases them only when it adds the payee to the batch, which is what makes
it safe to repeat, and the first file has added the payee already.

**Options.** Releasing a claimed payee's debit is not idempotent: a retransmitted or repeated claim would release another batch's debit,
and leave that row unguarded. Counting only debits later than the batch's last fails if both files were restored together. A safe fix
stores the id of each restored debit and claims by id, which changes the snapshot, the log and the protocol. It was not implemented, since
the bug only refuses.

**Test.** `known_issue_a_restored_second_payment_of_a_batch_blocks_its_payee` in `crates/cli/tests/payroll_batches.rs`.
