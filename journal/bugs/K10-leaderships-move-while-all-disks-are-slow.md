# K10. Leaderships kept moving while every disk was slow

- **Found by:** the promise check.
- **Showed as:** Outages of up to 8 s. In the simulator, 8 shards had 181 to 208 elections in 120 s with random delays of up to 1.1, 1.5 or 3 s.
- **Cause:** With random delays, some node has always been free of stalls for 1.5 s, which made it a successor.
- **Fix:** A node that became unfit twice in 5 minutes takes over from a stalled leader only once that stall has lasted 5 s. A window of 30 s left 35 to 102 elections. Applying the rule to every handover kept a rebuilt node from getting its leaderships back.
- **Cost:** If a disk stalls for good while both other replicas are flapping, the handover takes 5 s instead of 1 s. Leaderships still move until each node has stalled twice, and when an append takes over 5 s: with syncs of up to 3 s, 18 elections in 120 s remain.
- **Test:** `leaderships_stay_while_every_disk_is_slow`. Expected to fail: `known_issue_leaderships_move_while_appends_on_every_disk_take_over_5_seconds`.
