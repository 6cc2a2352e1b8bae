# The relay skipped events of a shard that was added to `--shards` (SP1, SP3)

- **Found by:** a model.
- **Showed as:** After a redelivery with an earlier `--since`, a restart skipped 2,100 of 3,000 events. With the relay's clock 3 s ahead, an added shard skipped 26 of 40. If the added shard was down, the relay exited. None of this was released.
- **Cause:** The fix of TL5 stored the unselected shards with a time from the relay's clock, and moved their cursors forward when they were selected.
- **Fix:** That file is gone. The first start takes the position of every shard, but waits only 3 s for an unselected one. One that gives no answer stays at its first event, with a warning, so the timeout can add deliveries but skip none.
- **Cost:** A dead unselected shard delays the first start by 3 s, and delivers its whole history if it is selected later.
- **Test:** `a_shard_that_is_added_with_an_earlier_since_keeps_its_position_through_a_restart`, and the end of `a_new_relay_of_a_live_shard_does_not_wait_for_a_dead_one`. No test shifts the clock, which the relay no longer reads for this.
