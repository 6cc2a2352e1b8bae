# A new relay of live shards waits for a dead one (open)

- **Found by:** a model tester, on real nodes, in 3 of 3 runs.
- **Trigger:** With five nodes and five shards, kill two nodes that are a majority of shard 4 but not of shard 1. Start `bursa relay --shards 1 --since ...` with an empty state directory. In the control, only one node is killed.
- **Showed as:** With `--since TIME`, the relay exits with 4. With `--since latest`, it waits for the dead shard and stores no cursor, so a restart skips the live shard's events since the first start. `GET /v1/events?cursor=latest&shards=1` answers at once.
- **Promise:** A dead shard affects only the transfers to it.
- **Cause:** `find_start_cursor` in `crates/cli/src/commands/relay/mod.rs` does not pass the selection, so `wait_for_latest_feed_cursor` and `find_feed_cursor_at` ask every shard. `get_latest_cursor` honors it.
- **Fix to try:** Pass the selection. That leaves the other shards at the start of the feed, so a relay that later widens `--shards` would deliver their whole history, unless it records which shards have a position. No fix has been attempted.
- **Test:** `known_issue_a_new_relay_of_a_live_shard_waits_for_a_dead_one` covers `--since latest`.
