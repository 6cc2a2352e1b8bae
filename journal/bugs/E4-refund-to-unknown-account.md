# E4. A refund to an unknown account had the wrong reason

Found by a model tester of the clients.

**Symptom.** It was rejected with `unknown_original`, although `unknown_account` precedes that.

**Cause.** The original was looked up before the payee was checked.

**Fix.** The reply about the original, which comes from the payee's shard, also says whether the payee exists.

**Options.** Checking the payee first would need a probe of that shard before the query.

**Cost.** A field in a peer message.

**Test.** `a_refund_to_an_account_that_does_not_exist_is_rejected_for_that` in the ledger's tests.
