# E8. The statement of a past period changed under a slow clock

Found by a model tester of the clients.

**Symptom.** With the leader's clock 1 s behind, a period that had ended for the caller gained a line.

**Cause.** A `to` that the shard had not reached was taken as the end of its history.

**Fix.** The client library, and so the gateway and the command line, waits for a `to` that is up to 5 s ahead of the shard, as for `as_of`.

**Options.** A `to` further ahead cannot be refused, since an open period is a valid request. So a clock that is over 5 s behind still has this effect.

**Cost.** One more round trip per page with `to`, and up to 5 s for a `to` in the near future.

**Test.** `a_period_that_ends_just_ahead_of_the_clock_of_its_shard_does_not_change` in `cli/tests/statements.rs`.
