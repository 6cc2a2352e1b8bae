# UX1. A voter that keeps restarting prevents an election on slow disks

- **Found by:** a model tester of the fix of [UW6](UW6-restarted-voter-waits-for-election.md), on real nodes. That fix caused it. `af9cd2a` fails too, by [UC1](UC1-no-election-on-slow-disks.md).
- **Shows as:** Syncs take 2 or 2.5 s on two nodes. The third starts every 5 to 6 s, and is killed after 0.3 or 1 s. One shard has no leader after 150 s, in 4 of 4 runs. Before `da6ba7a`, or if the third stays down, it has one after 65 to 100 s.
- **Cause:** `handle_peer_restart` reset the count of failed elections on any voter's `WatermarkQuery`, also when the election waited for the other voter. The wait therefore stayed at 6 s.
- **Fix:** A restart keeps the count. For the rest of the term, a candidate repeats its vote request to that voter at each tick, and no replica counts that voter's earlier stalls.
- **How it could do harm:** A repeated request is a duplicate message, which Raft tolerates, and it leaves only once the candidate's own vote is durable. The likeliest harm is the return of UW6, whose test and whose case on real nodes pass.
- **Cost:** After four failed elections, a replica that is no candidate and whose own last append was slow waits up to four times that append, where a restart had cut the wait to 6 s.
- **What remains:** A third voter that runs long enough to campaign, and is killed before the slow votes return, still prevents the election. Keep it down until the shards have leaders.
- **Tried for that:** After four failed elections, ignoring the pre-votes of a restarted voter until the current election's wait has ended. The same three shards stayed leaderless, so it was removed.
  The likely reason: while one slow voter persists its candidacy, the other's wait is over, and it votes for the fast one.
- **Tests:** `two_slow_voters_elect_leaders_while_the_third_keeps_restarting` and `a_slow_and_a_fast_voter_elect_leaders_while_the_third_keeps_restarting`. Without the fix, both fail with `never elected a leader`.
  Expected to fail: `known_issue_two_slow_voters_elect_no_leader_while_the_third_campaigns_after_each_restart`. On real nodes, the case above has its leaders after about 90 s.
