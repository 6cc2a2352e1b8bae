# `resend` paid retried rows twice after a recovery from a replica that missed a restore

**Found by.** A model tester of payroll.

**How it showed.** Rows were paid under their second ids. After a restore, a rerun paid them under their first, while one replica of the payer's
shard was not started. The shard was then recovered from that replica, and `resend` paid each row again, with exit code 0.

**Cause.** A rewind was recorded when the shard reopened, which the survivor never saw. With one rewind and no batch, `resend` did not
compare the rows with the restored debits, or with each other.

**Fix.** A reopening records one rewind for each recovery in `recovery_count` that has none. A replica that missed a recovery entirely has
no count of it, but its rewind then has no known start, which `resend` takes for two rewinds.

**Options.** Reading the statement whenever the payer has restored debits would withhold rows after every ordinary recovery, and would
still pay two listed ids of a row within the shard.

**Cost.** `resend` withholds more rows after a repeated recovery, a rolled-back disk, or the first rewind of a shard that an earlier version
has recovered. Their files pay them. No layout changes.

**Test.** `resend_withholds_retried_rows_after_a_recovery_from_a_replica_that_missed_a_restore` and
`resend_withholds_a_retried_row_after_a_recovery_from_a_replica_that_missed_another` in `crates/cli/tests/payroll_batches.rs`, and
`a_recovery_that_continues_an_unfinished_one_counts_as_two_rewinds` in `crates/ledger/tests/ledger/payroll.rs`.
