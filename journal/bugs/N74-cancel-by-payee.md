# N74: a cancel that named the payee missed a receipt in flight (fixed for the backlog, open for a source's outbox)

**Found by** a model tester of payments.

**How it showed.** `bursa cancel PAYEE ID` exited with 0 while the receipt waited for quota, and the payee was then credited.

**Cause.** The search for an incoming transfer covered only the payee's statement.

**Fix.** It first waits until the shard has credited its backlog. A receipt that has not left its source is still missed.

**Options.** Ids are scoped to the payer, so any shard could hold it. Asking all of them, and answering `unknown` while one is silent, would stop every
cancel, by the real payer too, during the outage of any shard. That is when cancels are needed.

**Cost.** A cancel waits for the backlog.

**Test.** `cancel_finds_a_transfer_that_waits_in_the_backlog_of_its_payee` and
`known_issue_cancel_misses_a_receipt_in_the_outbox_of_a_dead_shard` in `crates/cli/tests/cancel.rs`.
