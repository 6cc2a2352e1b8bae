# TF1: Python's next cancel restarted its search on another node

- **Found by:** a model tester of the cancel's fixes.
- **Showed as:** With 14,336 archived lines and 300 ms per archive read, five `cancel_transfer` calls went to nodes 0, 1, 2, 0, 1 and took 147 s. With one endpoint, three took 67 s. No answer was wrong.
- **Cause:** The call's deadline normally ends its last attempt with a read timeout. The client took that for a failure of the node that had the checkpoint.
- **Fix:** The client stays on a node that has answered the previous attempt with a resumable 503, if the deadline has shortened the attempt that timed out.
- **Rejected:** Staying after every shortened attempt. With a `timeout` under 12 s, cancels would never leave a silent node.
- **Remains:** With a `timeout` of 10 s or less, no such 503 arrives, so a searching node looks like a silent one. The calls rotate, and each node keeps its own checkpoint.
- **Cost:** If the node fails during that last attempt, the next request spends one attempt on it.
- **Test:** `test_the_call_after_a_timed_out_cancel_leaves_only_a_silent_node`. Expected to fail: its case `known_issue_a_short_timeout_leaves_the_node_with_the_checkpoint`.
- **Rerun:** On three real nodes, three calls stayed on one node and took 67 s.
