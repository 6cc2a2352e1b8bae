# REC3. A leader that could not receive large packets kept its shard

- **Found by:** a model tester of the record.
- **Showed as:** With packets above 1,400 bytes to one node dropped, receipts for its shard were still not credited after 40 s.
- **Cause:** The rule of N36 needs a leader that applies nothing. This one kept committing its seals, whose acknowledgements take the heartbeats' connection.
- **Fix:** Entries take the same connections as receipts. A voter counts the ticks at which it lacks a committed entry and no append with entries arrives. After 5 s, if its leader still commits, its node is unfit to lead, and hands over as for a stalled disk. It is fit again with the next such append.
- **Options:** A follower's `is_stalled` was rejected as the signal, because a slow disk or an overload also stops it from applying; there, appends still arrive. Reports from sources were rejected, because a congested destination leaves receipts waiting too. Without the condition that the leader commits, the followers of N36's leader would be unfit, and it could not step down. No backoff is needed, since the node follows the fault without leading.
- **Cost:** A link that loses only large packets between two nodes moves the receiver's leaderships, although a detour would do.
- **Still open:** On real nodes the credits took 6 and 8 s, which exceeds the delay bound of 5.5 s. Nothing moves if no follower on the node misses an entry, or if they all need a snapshot within the 5 s: a download may wait for its budget, so its silence shows no fault.
- **False alarms:** No node logged the rule's warning in `payday.toml`, in `three-floods.toml` at `--scale 32`, or in 30 s of `payday-overload.toml` on 4 cores at 1 and 3 times their capacity. Nor did one in the simulator with links of 100 and 300 kB/s.
- **Test:** In `crates/simulator/tests/simulator/health.rs`: `a_leader_that_receives_only_heartbeats_hands_over_and_its_receipts_are_credited`, `followers_that_lag_behind_a_flood_on_slow_disks_move_no_leadership`, `a_source_without_a_majority_moves_no_leadership_of_its_destination`, `known_issue_a_leader_that_receives_only_heartbeats_delays_credits_until_it_hands_over` and `known_issue_a_leader_that_receives_only_heartbeats_stays_if_its_node_follows_no_shard`.
