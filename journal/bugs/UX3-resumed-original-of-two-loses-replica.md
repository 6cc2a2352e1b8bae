# UX3. On two nodes, a resumed original can lose its replica

- **Found by:** a model tester of the fix of [TS1](TS1-resumed-original-votes.md), on real nodes. `af9cd2a` has it too.
- **Shows as:** A node is paused, an image of its disk confirms payments and is stopped, and the original resumes within about 1 s. The shards that the other node led stay leaderless, with both nodes up.
  After a gap of 0.2 s, 2 of 2 runs failed on both `3d60242` and `af9cd2a`. After 1 s, 4 of 6 and 1 of 7 did, on a loaded machine. After 3 s, none of 2 did on either.
- **Cause:** The other node still leads, and its heartbeat announces a commit that only the image has acknowledged. `check_raft_message` recorded `MissingEntries`, which is final, and one of two voters cannot admit a new replica.
- **Fix:** In a shard of two voters, such a replica becomes suspect, as an old copy of its files would. It compares its log with the other voter's, and votes only for a log that is at least as good.
  It also enters the next term, since the leader counts on the missing entries for as long as its own term lasts.
- **Option:** Suspending the vote, as after a witness's notice. That needs no operator even if the other voter is a copy, which could lose the commit that the heartbeat has just proved.
- **How it could do harm:** Each commit of two voters is in both logs, so an intact one has them all. The replica resumes only if the other reports the same two voters, no pending change of them, and no doubt of its own log.
  If the other disk was rolled back as well, and no witness can tell, the shard now serves its state, as it did if the two rollbacks left no gap between the logs.
- **Cost:** One election. Shards with three voters, and joint configurations, rebuild the replica as before.
- **What remains:** An original that restarts before it has drawn a new incarnation is taken for rolled back, as before. On two nodes that [needs `recover-shard`](clone-marks-original-as-replaced.md), which kept the payment on real nodes.
- **Tests:** `a_resumed_original_of_two_voters_catches_up_while_the_other_still_leads`, which fails without the fix with the balance `None`, and `one_of_two_voters_that_lacks_a_commit_resumes_only_beside_an_intact_one`.
  On real nodes, every shard serves the image's payment after a gap of 0.2 s.
