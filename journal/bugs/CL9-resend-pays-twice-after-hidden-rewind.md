# CL9: `resend` paid both ids of a retried row after a recovery and one restore

**Found by.** A model tester of the clients.

**How it showed.** A recovery lost a row's rejection and its payment under the second id, and the rerun paid the first id. A backup from before the
recovery was then restored. `resend` paid both listed ids with exit code 0. Two recoveries with no witness of the first did the same.

**Cause.** `resend` compared lost rows with each other, and with restored debits, only if the shard knew of two rewinds. A rewind can lose the record of another.

**Fix.** Both comparisons apply after any rewind, and ignore the amount, which may have been corrected before the rerun. That also closes the known issue
about two listed ids of [P1](P1-resend-bypasses-payroll-guards.md). The second comparison covers two ids that are resent by consecutive commands.

**Options.** Requiring equal amounts would withhold less, and pay a corrected row twice. An id is a hash, so nothing tells two ids of one row from two rows.

**Cost.** If a payer's lost rows have one payee twice, as a salary and a bonus do, `resend` withholds both and exits with 1. Their files pay them. Ordinary
transfers with version 8 ids are withheld in the same way, and need `bursa transfer --id`. A payer with restored debits costs a read of its statement.

**Later.** The statement was read only from the recent rewinds on, which [paid a row twice after an older one](resend-pays-a-row-after-an-old-rewind.md).

**Test.** `resend_withholds_two_listed_ids_of_one_row_after_one_known_rewind` and `resend_withholds_a_row_whose_other_id_an_earlier_resend_has_paid` in
`crates/cli/tests/payroll_batches.rs`.
