# UO7. The advice after a drill's contact stopped a cluster of two nodes

- **Found by:** a model tester of the operator's tools, on real nodes.
- **Showed as:** The manual said to restart the live nodes one at a time after any contact with a drill. On two nodes, the first restart logged `DiskRollback`, and every shard lost its majority, in 3 of 3 runs.
- **Cause:** The clone had [marked its original as replaced](clone-marks-original-as-replaced.md), so the restart cost one of two votes.
- **Fix:** That of the mark: a running original draws a new incarnation by itself. The [manual](../../docs/recovery.md#drills) no longer advises a restart, and names the two log lines between which none may happen.
- **What remains:** A node that was down during the contact, or that restarts between those lines, is still taken for rolled back.
- **Tests:** `two_voters_keep_serving_after_running_clones_have_reached_them` in the simulator. Expected to fail: `known_issue_a_clone_takes_the_votes_of_nodes_that_were_down_when_it_arrived`.
