# VW1. One of two voters served without a commit that a heartbeat had announced

- **Found by:** a model tester of the fix of [UX3](UX3-resumed-original-of-two-loses-replica.md), on real nodes. It was a regression of `ef6f3fb`, and no release had it.
- **Shows as:** Both machines of a cluster of two are paused, and their images confirm a payment of 900 of 1,000. The follower's original resumes, and up to 0.3 s later the leader's original replaces its image.
  The shard served a balance of 1,000 and paid it again, in 6 of 6 runs. `3248659` answered nothing in 8 of 8.
- **Cause:** The follower became suspect at a heartbeat with a commit that it lacked, but did not keep that commit, so the comparison required only the better of two stale logs.
  The leader's original had only a suspended vote. It resumed beside the suspect voter, which then took its log for intact.
- **Fix:** That half of `ef6f3fb` is undone, so the missing commit is final evidence again. The half for [UX4](UX4-two-node-move-deadlocks.md) stays.
- **How it could do harm:** It only removes a way to resume, so it cannot lose or repeat a payment. A replica that has every commit which it acknowledged never reaches that code.
- **Cost:** UX3, an outage, is open again.
- **What remains:** If no heartbeat reaches the follower's original first, the two originals [serve without what only their copies held](TS1-resumed-original-votes.md), as before.
- **Test:** `two_resumed_originals_do_not_serve_without_a_commit_that_a_heartbeat_has_announced`. Before the undo it failed with `a rolled-back shard serves after 150ms` and the initial balance.
  On real nodes, the shard now answers nothing, in 3 of 3 runs.
