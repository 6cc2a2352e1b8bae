# KA35: after a recovery, a file's batch counted paid rows as cancelled

**Found by.** A model tester.

**How it showed.** The counts of a batch that came from a file omitted the debits that a recovery had restored, and looked exact.

**Cause.** A restored debit has a hashed id and no batch name. Only the references of the file map it to a row, and the shard does not have them.

**Fix.** The counts cannot be exact without the file, since the recovery may have lost the run too. They now have `may_omit_payments`, and read "at least",
until the file is run again. A file that completes its batch without a new run now reads `complete`.

**Cost.** One more read for an ended batch that has unpaid rows and no draft. If the recovery has lost the run and nobody runs the file, the flag ends with the
restored debits, after 7 days.

**Test.** `the_counts_of_a_file_are_a_lower_bound_until_it_has_claimed_its_restored_debits` in `crates/cli/tests/cli/http/payrolls/outcomes.rs`.
