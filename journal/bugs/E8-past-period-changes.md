# E8. The statement of a past period changed under a slow clock

Found by a model tester of the clients.

**Symptom.** With the leader's clock 1 s behind, a period that had ended for the caller gained a line.

**Cause.** A `to` that the shard had not reached was taken as the end of its history.

**Fix.** The client library, and so the gateway and the command line, waits for a `to` that is up to 5 s ahead of the shard, as for `as_of`.
A `to` further ahead is `Unavailable` if it has passed by the library's own clock.

**Options.** A `to` that is ahead of both clocks cannot be refused, since an open period is a valid request. So a clock that is over 5 s behind still has this effect
over HTTP if the gateway's is behind too, as on the leader's own node. The Python client can reach that node when it retries a 503.

**Cost.** One more round trip per page with `to`, and up to 5 s for a `to` in the near future. A gateway or client whose clock is ahead refuses
an open period that ends within that error.

**Test.** `a_period_that_ends_just_ahead_of_the_clock_of_its_shard_does_not_change` in `cli/tests/statements.rs`, and
`a_period_that_has_ended_for_the_client_but_not_for_its_shard_is_unavailable` in `client/tests/statements.rs`.
Expected to fail: `known_issue_a_past_period_gains_lines_if_the_clocks_of_its_shard_and_gateway_are_behind`.
