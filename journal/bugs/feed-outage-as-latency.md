# The feed still took an outage for latency, after a failed read or at its first request

**Found by** a model tester of the clients, on real nodes.

**Showed as.** The second outage of a fast shard delayed a feed response by 10 s instead of 3 s.

**Cause.** The fix of [CL12](CL12-feed-records-outage-as-latency.md) measured again only after a confirmation that raised the timeout. A watch without a known head also records
a latency, and a new client's timeout starts at its maximum, so it cannot rise.

**Options.** Measuring again after every slow answer doubles the requests to a slow shard.

**Fix.** The check is now where the latency is recorded. It compares with the shard's own previous latency, or zero if there is none.

**Cost.** One background request after each answer of over 1.5 s that raises the shard's timeout, including the first.

**Test.** `feed_measures_latency_again_after_a_first_read_in_an_outage` and `feed_measures_latency_again_after_a_failed_read` in `crates/client/tests/slow_shards.rs`.
