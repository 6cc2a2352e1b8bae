# N36. A leader that could send heartbeats but no appends never stepped down

- **Found by:** a model tester of the core.
- **Showed as:** With one node's packets above 1,400 bytes dropped, its shards committed nothing, and `status` exited with 0.
- **Cause:** Heartbeats have their own connection, and both the quorum check and the leases rest on them alone.
- **Fix:** A replica counts the ticks at which an entry waits and none is applied. After 5 s a leader steps down, if the other voters form a majority and were fit all that time; otherwise `status` is `unavailable`. Its node then counts as unfit for 30 s, doubling to 10 minutes. Since an unfit node cannot be a successor, a fault that all nodes share cannot make the leadership circle. A handover was rejected, because it needs the replication that has failed. Commit latency was rejected as the signal, because it rises under overload while entries are still applied.
- **Cost:** While the fault lasts, each return of the leadership stops the shard for about 6 s: four times in the first 8 minutes, and then every 10.
- **Test:** `a_leader_whose_appends_are_lost_steps_down_although_its_heartbeats_arrive`, `a_shard_whose_only_possible_leader_commits_nothing_is_unavailable`. Expected to fail: `known_issue_a_node_whose_appends_are_lost_stops_the_shard_each_time_it_leads_again`.
