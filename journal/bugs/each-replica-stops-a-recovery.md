# With a wrong clock, each former replica stops one recovery (open)

- **Found by:** the simulator, as seed 9860209 at `d314955`.
- **Showed as:** `after 60s, shard 0 is Degraded`. Shard 0 kept its leader and three current voters. The stopped shard was shard 3, which kept node 5 from being ready.
- **Cause:** [S1](S1-clock-skew-stops-recovered-shard.md), three times. Node 3's clock jumped back to 1988, and shard 3 was recovered on it at 33.1 s, 34.2 s and 40.1 s. The former replicas' last commits seemed later than each of those epochs. `Disposal::record_late_events` lets each replica stop a successor once, and the shard stops before it has compared the next one. So nodes 2, 6 and 5 each stopped one recovery, although node 5 ran throughout. At that point the simulated operator recovers only once before it waits for a healthy cluster.
- **Options:** S1 lists those for the product. With one more round of the simulated operator, which recovers a fourth time, the seed passes every check. That was not kept, since it would excuse a failed recovery with correct clocks too.
- **Fix:** None. Correct the chosen node's clock, and recover again. The former replicas retain their histories.
- **Test:** `known_issue_each_former_replica_stops_one_recovery_whose_clock_is_behind` scripts two stops. S1 has a scripted test of a single stop.
