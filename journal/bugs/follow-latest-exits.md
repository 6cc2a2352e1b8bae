# `events --follow --cursor latest` exited if it started in an outage

**Found by** a model tester of the clients, on real nodes.

**Showed as.** The command exited with 4, although `--follow` is documented to warn and retry.

**Cause.** [CL5](CL5-feed-starves-on-slow-shards.md) excluded `latest` from the retry, because resolving it again skips events.

**Options.** A retry of the whole request would skip the healthy shards' events for as long as one shard is down.

**Fix.** `Client::wait_for_latest_feed_cursor` retries each shard separately, and keeps its first answer. The command warns at each retry.

**Cost.** Nothing is printed until every shard has answered. Events that a shard commits before its first answer count as existing ones, which the warning states.

**Test.** `a_follower_from_latest_starts_during_an_outage` in `crates/cli/tests/feed/mod.rs`, and `feed_from_latest_keeps_the_positions_of_available_shards` in
`crates/client/tests/slow_shards.rs`.
