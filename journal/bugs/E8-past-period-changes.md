# E8. The statement of a past period changed under a slow clock

Found by a model tester of the clients.

**Symptom.** With the leader's clock 1 s behind, a period that had ended for the caller gained a line.

**Cause.** A `to` that the shard had not reached was taken as the end of its history.

**Fix.** The client library, and so the gateway and the command line, waits for a `to` that is up to 5 s ahead of the shard, as for `as_of`.
A `to` further ahead is `Unavailable` if it has passed by the library's own clock.

The Python client first asks for the balance `as_of` an `end` that has passed by its own clock. Only a shard that has reached that time answers it.

**No fix exists for plain HTTP.** Take two runs in which every node's clock shows T, and a caller asks for a period that ends an hour later. In the first the clocks are right, and the
reference requires the lines so far. In the second they are two hours behind, and the period has ended. The nodes have the same state and get the same request, so they give the same answer.
Only the caller's clock tells the runs apart, and the request does not have it. Refusing every future `to` would break programs that read the current month.

**Cost.** One more round trip per page with `to`, and up to 5 s for a `to` in the near future. A gateway or client whose clock is ahead refuses
an open period that ends within that error. In Python, a call with a past `end` takes one more request, which reads the history at that time.

**Test.** `a_period_that_ends_just_ahead_of_the_clock_of_its_shard_does_not_change` in `cli/tests/statements.rs`, and
`a_period_that_has_ended_for_the_client_but_not_for_its_shard_is_unavailable` in `client/tests/statements.rs`.
For Python, `test_a_period_that_has_ended_only_for_the_caller_is_unavailable`.
Expected to fail: `known_issue_a_past_period_gains_lines_if_the_clocks_of_its_shard_and_gateway_are_behind`.
