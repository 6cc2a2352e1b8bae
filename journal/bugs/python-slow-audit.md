# Python gave up on a slow audit, and on slow shards with an infinite timeout

**Found by** a model tester of the clients (the audit), and by reading the code (the feed).

**Showed as.** With syncs of 900 ms, `run_audit` raised `UnavailableError` at any `timeout`. With `timeout=math.inf`, a feed page that took over 12 s was requested again without end.

**Cause.** Every attempt ended after 12 s, but an audit takes three to five serial reads of up to 10 s each. The feed computed its elapsed time as `timeout - seconds_left`, which is NaN for infinity.

**Fix.** An audit's attempt first requests `/healthz`, and then waits for the rest of `timeout`, at most 62 s. The feed reads the elapsed time from the clock.

**Options.** One long attempt alone would never leave a silent node. The feed's two short attempts would overrun `timeout`, and make a 13 s audit take 37 s.

**Cost.** One more request per audit. If the node goes silent during the audit, the call waits for its timeout instead of 12 s.

**Test.** `test_a_slow_audit_completes_at_the_first_node_that_responds` and `test_the_feed_waits_for_slow_shards_with_an_infinite_timeout` in `python/tests/test_outcomes.py`.
On three real nodes with syncs of 900 ms, `run_audit` now returns in 14 s.
