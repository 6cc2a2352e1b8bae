# K11. `drain-node` was refused during a handover

- **Found by:** CI.
- **Showed as:** "the replica of shard 6 on node 2 is down or lags" on a healthy cluster, now and then.
- **Cause:** The command judged one overview. A new leader reports no follower as caught up until it has heard from it. An earlier fix waited only for leaders.
- **Fix:** The whole check is repeated for 5 s while it finds a shard unhealthy. Other refusals are not repeated: "the node is up" must not get several chances to miss the node. Letting a new leader assume that its followers are caught up was rejected, since `healthy` would then be false.
- **Cost:** A true refusal of this kind takes 5 s.
- **Test:** `a_drain_waits_until_a_new_leader_has_heard_from_its_followers`.
