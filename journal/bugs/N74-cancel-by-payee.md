# N74: a cancel that named the payee missed a receipt in flight or an open hold (open only while the payer's shard is silent)

**Found by** a model tester of payments.

**How it showed.** `bursa cancel PAYEE ID` exited with 0 while the receipt waited for quota or in its source's outbox, and the payee was then credited.
It did the same for a hold, which stayed open.

**Cause.** The search for an incoming transfer covered only the payee's statement.

**Fix.** The client asks every shard for a receipt in its outbox or an open hold with that id and payee (`FindPendingPayment`), which replaces the
lookup of mints. It then waits until the payee's shard has credited its backlog, and reads the statement. A payment moves in that order, so it
cannot pass between the searches. A shard that does not answer within a second was skipped, which
[CL7](CL6-cancel-search.md) has changed.

**No fix exists for the rest.** Take two runs in which shard S is down and account A, of another shard, cancels an id. In the first, A is the payer and its
request was lost. In the second, an account of S saved a transfer to A with that id, and S died before it sent the receipt. Every running node has the same
state and gets the same request in both, so it gives the same answer. Isolation requires `cancelled` in the first, so the second gets it too. A
transfer to A that is still on its way to S is invisible even without a fault. The answer therefore claims only that A will never pay the id, and the help text
now says that.

**Options.** Answering `unknown` while a shard is silent would stop every cancel, by the real payer too, during the outage of any shard. That is when cancels
are needed. `as_payer` does not change that: programs written for 0.2.0 name the payer, as its reference requires, and do not send it. Requiring the payee in the request does not help a caller who swaps the two. Scanning up to 1,048,576 open holds instead of indexing them would let
cancels stall a shard.

**Cost.** A cancel that ends as `cancelled` sends one read to every shard, waits for the backlog, and takes a second longer while any shard is down.
Each open hold has a 32-byte key in a B-tree, whose effect on the rate of holds was not measured. The binary protocol has one more operation.

**Test.** `a_saved_transfer_is_pending_at_its_source_until_it_is_credited`, and in `crates/cli/tests/cancel.rs`
`cancel_finds_a_transfer_that_waits_in_the_backlog_of_its_payee`, `cancel_that_names_the_payee_of_an_open_hold_reports_the_payer` and
`known_issue_cancel_misses_a_receipt_in_the_outbox_of_a_dead_shard`. In `outcomes.rs`: `known_issue_a_transfer_lands_after_a_cancel_that_names_its_payee`.
