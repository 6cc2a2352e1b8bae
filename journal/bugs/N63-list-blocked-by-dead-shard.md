# N63: one transfer to a dead shard kept the rest of a long list from being sent

**Found by** a model tester of the clients.

**How it showed.** Of 20,000 transfers, 3,616 to a healthy shard ended `Unknown`.

**Cause.** A shard's batches ran in sequence under one deadline, and the first waited for its last credit.

**Fix.** The next batch starts at the first result of the previous one, or after 1 s. Plain and detailed lists, holds and payroll rows share that code.

**Options.** Waiting until the whole batch is saved still costs about 3 s per batch, for attempts that wait for the dead shard. Sending all batches at once
lets the client shed a funding transfer and send the one that spends it.

**Cost.** A long list has more transfers open at once.

**Test.** `a_batch_that_waits_for_a_dead_shard_does_not_hold_up_the_next` in `crates/client/tests/failover.rs`.
