# Python's `follow_feed` raised on slow shards

**Found by** a model tester of the clients, on real nodes.

**Showed as.** With syncs of 1.4 s, every reader raised `UnavailableError`, while balances, transfers and the HTTP feed worked.

**Cause.** The client abandoned each attempt after 12 s, whatever its `timeout`. Since [CL5](CL5-feed-starves-on-slow-shards.md), a page can take the long poll,
confirmations and a read: 21 s here.

**Options.** A long first attempt lets one silent node use up the whole `timeout`. A health probe can reach another node behind a load balancer.

**Fix.** Attempts stay at 12 s until two silent nodes could have been skipped. Later attempts of a feed request, and its last one, get up to 32 s. They may overrun
`timeout` by the caller's `wait_seconds`.

**Cost.** A page that takes over 12 s on every node is 24 s later still. If every node is silent, `follow_feed` raises after 54 s instead of 30 s. A request without a wait
still ends at `timeout`, which must be 60 s on such shards.

**Test.** `test_follow_feed_waits_for_slow_shards` and the three tests after it in `python/tests/test_outcomes.py`.
