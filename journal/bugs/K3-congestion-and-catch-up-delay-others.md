# K3. Congestion or a catch-up delayed transfers to other shards (partly open)

- **Found by:** benchmarks of 0.2.0.
- **Showed as:** Payroll was late beside a congested merchant, and the hot streams fell to 90% on time when a node returned.
- **Cause:** Transfers for a congested shard shared the client's and the leader's capacity with all others. Segments came from the leader, on the connection of its entries.
- **Fix:** Bucketed auctions and flow control per shard; paced catch-up from a follower, on its own connections. Near peak load, one run of each case was still 91% on time. In the simulator, the resends of refused transfers take the payer's leader past its capacity, and it sheds without regard to the destination: `known_issue_near_peak_load_a_congested_shard_delays_transfers_to_others`. A catch-up delayed a leader at 90% of its simulated CPU if that node fetched another shard's history. The pacer now also yields to [queued requests](../bulk-transfer.md#queued-requests): `near_peak_load_transfers_are_on_time_beside_a_long_catch_up`. No test shows the load on the serving side, since the simulator charges neither the sender's CPU nor a shared link. See [bulk-transfer.md](../bulk-transfer.md).
- **Cost:** A simulated catch-up takes 17.6 s instead of 12.3 s, to spare the leader.
- **Test:** `a_backlog_of_one_shard_delays_another_by_one_turn`, `segments_delay_no_commit_that_needs_the_same_follower`. A shard whose own commits need the follower that fetches its history still waits: `known_issue_a_shard_commits_nothing_while_its_only_follower_fetches_history`.
