# UX4. On two nodes, a move of files deadlocks on an uncommitted membership entry

- **Found by:** a model tester of moves under load, on real nodes. `af9cd2a` has it too.
- **Shows as:** The fifth move of a node's files, made while its peer was paused, left a shard leaderless with both nodes up, in 3 of 3 runs. `resume-shard` refused. The same moves passed without the pause, as did six on three nodes.
- **Cause:** An earlier move left a stale learner. The resumed leader logs its removal while the other voter is suspect, so that entry cannot commit. `is_membership_comparable` then stays false, and the suspect voter never resumes. `4c69945` lifts that condition only for a suspended vote.
- **Status:** Open. No fix was tried. On two nodes, move files only while the other node is running and healthy.
- **Idea:** Compare logs despite an uncommitted membership entry that changes only learners. Whether that is safe was not examined.
- **Test:** `known_issue_a_moved_voter_of_two_cannot_resume_beside_an_uncommitted_membership_entry`, which needs two moves and no full disk. With that condition disabled as a check of the cause, the shard elects a leader.
