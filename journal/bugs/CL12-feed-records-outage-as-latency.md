# CL12: the feed took an outage for a shard's latency

**Found by** a model tester of the clients, on real nodes.

**Showed as.** The second outage of a fast shard delayed a feed response by 10 s instead of 3 s.

**Cause.** [CL5](CL5-feed-starves-on-slow-shards.md) keeps the duration of the last confirmation as the shard's latency. One that was answered at the end of an outage
included the outage, and an idle client sent no other.

**Options.** Discarding a sample with retries misses a paused leader, which answers the first attempt. The minimum of two samples fails for two outages with no read between them.

**Fix.** A confirmation that raises the shard's timeout is followed by one more request, whose duration replaces it.

**Cost.** One background request each time a timeout rises. If that request spans an outage too, the timeout stays high until the next confirmation.

**Test.** `feed_lists_a_dead_shard_after_three_seconds_in_each_outage` in `crates/client/tests/slow_shards.rs`.
