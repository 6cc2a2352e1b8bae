# N75: a 401 after a freeze, a cancel or a bulk creation had changed the ledger

**Found by** a model tester of payments.

**How it showed.** With a shard paused and the token revoked meanwhile, the answer was 401 and 10 of 20 accounts existed. By the same cause a cancel could get
404 and be stored later, from an abandoned attempt.

**Cause.** `execute` returned the error of its last attempt, and a list returned one shard's error while others had committed.

**Fix.** Every write goes through the `WriteLog` of N19. Calls with several steps or shards share one log. A list waits for all its shards, and a
list of transfers keeps the results of the shards that answered.

**Options.** Returning at the first error drops requests in flight, which would make even a plain 401 unknown.

**Cost.** A list that one shard refuses returns only when the others have answered or timed out.

**Test.** `a_refused_write_is_unknown_while_an_earlier_attempt_may_have_effect` and `a_refusal_by_one_shard_keeps_the_results_of_another` in
`crates/client/tests/failover.rs`.
