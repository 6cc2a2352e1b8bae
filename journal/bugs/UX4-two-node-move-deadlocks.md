# UX4. On two nodes, a move of files deadlocks on an uncommitted membership entry

- **Found by:** a model tester of moves under load, on real nodes. `af9cd2a` has it too.
- **Shows as:** The fifth move of a node's files, made while its peer was paused, left a shard leaderless with both nodes up, in 3 of 3 runs. `resume-shard` refused. The same moves passed without the pause, as did six on three nodes.
- **Cause:** An earlier move left a stale learner. The resumed leader logs its removal while the other voter is suspect, so that entry cannot commit. `is_membership_comparable` then stays false, and the suspect voter never resumes. `4c69945` lifts that condition only for a suspended vote.
- **Fix:** An unapplied entry that only adds or removes a learner no longer prevents a comparison.
- **How it could do harm:** The condition keeps a copy from resuming after its original has committed a change of voters, and then other entries with a majority that the copy does not ask. Such a change is in the log of an intact voter,
  and still prevents the comparison. A learner counts in no majority. A resumed replica whose new id is then admitted ignores that id, and the leader removes the learner.
- **Cost:** None.
- **What remains:** On two nodes, a move while the promotion of a third node's replica is uncommitted still leaves the shard leaderless. Resuming there can lose a payment: the files may be an old copy,
  whose original has committed the promotion and then a payment with the new voter. Move no files while a cluster of two nodes grows.
- **Tests:** `a_moved_voter_of_two_resumes_beside_the_uncommitted_removal_of_a_learner`, which fails without the fix with `shard 0 has no leader`, and `only_the_addition_or_removal_of_a_learner_is_known_to_keep_the_voters`.
  Expected to fail: `known_issue_a_moved_voter_of_two_cannot_resume_beside_the_uncommitted_promotion_of_a_learner`, with the control `a_moved_voter_of_two_resumes_beside_a_learner`. On real nodes, the moves above end with exact balances.
