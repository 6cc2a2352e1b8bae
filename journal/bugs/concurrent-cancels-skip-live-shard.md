# Concurrent cancels skipped a shard that had a majority

**Found by** a model tester of the clients, on real nodes.

**Showed as.** With 64 shards and one of three nodes paused, up to 6% of 1,000 concurrent cancels that named the payee of an open hold said `cancelled`, some within 2 s.

**Cause.** `wait_for_outage` took only `NotLeader` as evidence of a live replica. A leader's answer, `Overloaded` and a probe that was queued behind the
lookups counted as an outage. Each cancel also added three probes per unanswered shard to that queue.

**Options.** Without the probes, every cancel would take 5 s while any shard is down. A connection of their own would not bypass the node's queue of reads.

**Fix.** A replica counts toward the majority while its node answers requests of any shard, unless it has failed its last probe. Concurrent cancels share one probe per replica.

**Cost.** A hung replica on a node that serves other requests counts as live, so its shard can delay a cancel by 5 s instead of 1 s. A shard that overload makes
5 s slower was still skipped: on an overloaded machine, up to 13% of a round missed the hold, all after 5 s. The fix of [CL7](CL6-cancel-search.md) waits for such a shard.

**Test.** In `crates/client/tests/slow_shards.rs`: `cancel_waits_for_a_shard_whose_probes_are_queued`, `cancel_waits_for_a_shard_whose_replicas_are_overloaded`
and `concurrent_cancels_share_their_probes`.
