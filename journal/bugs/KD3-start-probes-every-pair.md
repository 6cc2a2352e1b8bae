# KD3. A start took minutes with thousands of shards

- **Found by:** a model, while measuring 0.4.0.
- **Showed as:** 4,096 idle shards took 132 s to their first transfer. Beside dead shards, a restarted shard waited about a second more for every 32 of them.
- **Cause:** Each new leader probed every other shard, so starts and failovers sent messages in proportion to the square of the shard count. A silent peer held its part of the window of probes for two blocks.
- **Fix:** A node collects one [summary](../pair-summaries.md) per shard, and its leaders probe only the pairs whose ends differ.
- **Cost:** Two new messages from cluster version 9 on, and one more round trip before a probe. Up to 256 shards, nothing changes.
- **Remains:** The pairs of a shard that has created accounts since their last message are still probed.
- **Tests:** `pair_summaries.rs` of the simulator and of the ledger. `starts_and_failovers_take_a_few_messages_per_shard` and `dead_shards_delay_a_restarted_shard_by_one_timeout` fail without the fix.
  Expected to fail: `known_issue_a_shard_with_a_new_account_probes_every_peer`.
