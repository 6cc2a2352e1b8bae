# The simulator's checker read a ledger that was in a job

Found by the simulator: seed 8897313 at `933137e`, one of 100,000. The product was not at fault.

**Symptom.** A panic, "a leader has a ledger", at the end of a recovery's verification.

**Cause.** A large step moves a replica's executor into a job for up to 3 ms. `find_leader` and the health check rightly count such a leader, but
`finish_recovery` then read its ledger. With a log line at that commit, the leader of shard 0 was in a job at 42.472 s, when the verification ended.

**Fix.** The harness runs on in steps of 1 ms until every leader has its ledger. With only that change, the seed passes at `933137e`. Skipping the shard would have
left its history out of the model. The other readers of a ledger already handle its absence.

**Test.** `the_verification_of_a_recovery_waits_for_a_ledger_that_is_in_a_job`, which panicked in the same way.

**Cost.** None. A run that did not panic takes no extra step.
