# UX1. A voter that keeps restarting prevents an election on slow disks

- **Found by:** a model tester of the fix of [UW6](UW6-restarted-voter-waits-for-election.md), on real nodes. That fix caused it. `af9cd2a` fails too, by [UC1](UC1-no-election-on-slow-disks.md).
- **Shows as:** Syncs take 2 or 2.5 s on two nodes. The third starts every 5 to 6 s, and is killed after 0.3 or 1 s. One shard has no leader after 150 s, in 4 of 4 runs. Before `da6ba7a`, or if the third stays down, it has one after 65 to 100 s.
- **Cause:** `handle_peer_restart` resets the count of failed elections on any voter's `WatermarkQuery`, also when the election waits for the other voter. The wait therefore stays at 6 s.
- **Status:** Open. No fix was tried. Keep the restarting node down until the shards have leaders.
- **Idea, untested:** On a restart, repeat the vote request in the same term, and keep the count.
- **Test:** `known_issue_two_slow_voters_elect_no_leader_while_the_third_keeps_restarting`, with the control `two_slow_voters_elect_leaders_while_the_third_stays_down`. With the reset disabled as a check of the cause, it elects every leader.
  Its third node runs for 20 ms at a time. At 300 ms or 1 s, the test finds no leader without the reset either, which was not examined. It looks for leaders only while that node is down.
