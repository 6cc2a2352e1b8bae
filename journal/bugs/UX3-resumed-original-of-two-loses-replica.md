# UX3. On two nodes, a resumed original can lose its replica

- **Found by:** a model tester of the fix of [TS1](TS1-resumed-original-votes.md), on real nodes. `af9cd2a` has it too.
- **Shows as:** A node is paused, an image of its disk confirms payments and is stopped, and the original resumes within about 1 s. The shards that the other node led stay leaderless, with both nodes up.
  After a gap of 0.2 s, 2 of 2 runs failed on both `3d60242` and `af9cd2a`. After 1 s, 4 of 6 and 1 of 7 did, on a loaded machine. After 3 s, none of 2 did on either.
- **Cause:** The other node still leads, and its heartbeat announces a commit that only the image has acknowledged. `check_raft_message` records `MissingEntries`, which is final, and one of two voters cannot admit a new replica.
- **Status:** Open. A fix was tried and undone. End the original's process before you start the copy.
- **Attempt (`ef6f3fb`):** In a shard of two voters, such a replica became suspect, as an old copy of its files would, entered the next term, and compared its log with the other voter's.
  On real nodes, every shard then served the image's payment after a gap of 0.2 s.
- **Why it failed:** It assumed that the other voter's log is intact unless that voter says otherwise. If that voter's original resumes too, it says nothing, and the shard
  [lost a confirmed payment](VW1-voter-serves-without-announced-commit.md) in a case that had stopped it before. An outage is better than that loss.
- **Idea, untested:** Keep the announced commit, and resume only if the other log reaches it. It must survive a restart, which changes a stored layout.
- **Test:** `known_issue_a_resumed_original_of_two_voters_loses_its_replica_to_a_heartbeat`, with the control `a_resumed_original_of_two_voters_catches_up_once_the_leader_has_stepped_down`.
