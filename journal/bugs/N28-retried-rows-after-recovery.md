# N28: a rerun after a recovery paid retried rows twice

**Found by.** Two model testers.

**How it showed.** Rows that `--retry-rejected` had paid were pending after `recover-shard`. They were paid again with
`--allow-repeated-payee`, and refused for ever without it.

**Cause.** The lookup follows a row's ids while each has a rejection. A recovery restores the debit, but not the rejections before
it.

**Fix.** The shard marks, for ever, each payer with a payroll debit that no batch made: a restored one, or a plain transfer as
`resend` sends. For such a payer the lookup also probes the later ids of each unpaid row. Restoring a batch's claims now also
releases every debit of a repeated payee, not only one.

**Options.** Probing only while restored debits exist fails on the second rerun, once they are claimed. Storing their ids misses
resent transfers, and still needs a bound on the generations to hash. Cancelling the missing ids repairs the chain, but takes a
request per id.

**Cost.** Up to a million more lookups per command for a marked payer, and 16 per unpaid row in a larger file. Marks are 4,096
hashed buckets, so other payers can share the cost. The depth is 16 to 4,096 ids; beyond it only the guard on the payee holds.

**Test.** `a_rerun_after_a_recovery_finds_the_debits_of_retried_rows` in `crates/cli/tests/payroll_batches.rs`.
`only_a_payroll_id_that_no_batch_paid_marks_its_payer` in `crates/ledger/tests/ledger/payroll.rs`.
