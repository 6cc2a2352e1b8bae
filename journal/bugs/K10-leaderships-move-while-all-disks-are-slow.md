# K10. Leaderships kept moving while every disk was slow

- **Found by:** the promise check.
- **Showed as:** Outages of up to 8 s. In the simulator, 8 shards had 181 to 208 elections in 120 s with random delays of up to 1.1, 1.5 or 3 s.
- **Cause:** With random delays, some node has always been free of stalls for 1.5 s, which made it a successor.
- **Fix:** A node that became unfit twice in 5 minutes must be better for a whole period: it takes over from a stall of that length, and gets its preferred leaderships back after that long without one. The period is three times the longest stall that both nodes have had, from 5 to 60 s. A remembered stall is halved every 5 minutes. Stepping down obeys the same period if the leader's disk has stalled ([TK2](TK2-past-disk-stalls-delay-step-down.md)).
- **Options:** A window of 30 s left 35 to 102 elections. Refusing every handover to such a node kept a rebuilt one from getting its leaderships back. A fixed period of 5 s left 18 elections in 120 s with syncs of up to 3 s. The successor's stalls alone would delay the handover from a fast disk that fails after its peers have restarted. Without the period for a return, failed handovers to the preferred leader repeated.
- **Measured:** On three real nodes with 8 shards and syncs of up to 3 s, 4 minutes had 6 elections and 134 saved transfers before, and 0 and 174 after. With up to 5 s, they had 3 and 15 before, and 0 and 54 after. One run each.
- **Cost:** A disk that stops just after all were slow is replaced later: after 13 and 24 s in those runs, instead of 5 s. Leaderships can still move until each node has stalled twice, or when stalls become three times longer.
- **Test:** `leaderships_stay_while_every_disk_is_slow`, `leaderships_stay_while_appends_on_every_disk_take_over_5_seconds` and `a_disk_that_stops_gives_up_leadership_although_the_others_have_been_slow`.
