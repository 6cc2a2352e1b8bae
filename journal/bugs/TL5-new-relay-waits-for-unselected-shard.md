# A new relay of live shards waits for a dead one

- **Found by:** a model tester, on real nodes, in 3 of 3 runs.
- **Trigger:** With five nodes and five shards, kill two nodes that are a majority of shard 4 but not of shard 1. Start `bursa relay --shards 1 --since ...` with an empty state directory. In the control, only one node is killed.
- **Showed as:** With `--since TIME`, the relay exits with 4. With `--since latest`, it waits for the dead shard and stores no cursor, so a restart skips the live shard's events since the first start. `GET /v1/events?cursor=latest&shards=1` answers at once.
- **Promise:** A dead shard affects only the transfers to it.
- **Cause, before the fix:** `find_start_cursor` in `crates/cli/src/commands/relay/mod.rs` does not pass the selection, so `wait_for_latest_feed_cursor` and `find_feed_cursor_at` ask every shard. `get_latest_cursor` honors it.
- **Fix:** The relay asks only the selected shards. It stores the others with the time of `--since` in the file `omitted`, and looks up their position when they are first selected. Without that file, a wider `--shards` would deliver their whole history. [SP1](SP1-relay-skips-events-of-added-shard.md) has since replaced that file.
- **Cost:** For `latest`, that time is the relay's own. A restart with `--since TIME` after a recovery still needs every shard.
- **Tests:** `a_new_relay_of_a_live_shard_does_not_wait_for_a_dead_one` and `a_shard_that_is_added_to_the_selection_starts_at_the_time_of_since`.
