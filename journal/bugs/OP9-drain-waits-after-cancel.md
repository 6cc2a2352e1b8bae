# A waiting `drain-node` did not return after `--cancel`

- **Found by:** a model tester of the operator's tools.
- **Showed as:** The first command still ran 60 s after the cancel.
- **Cause:** It waited for the node to be empty, and never read the node's state again.
- **Fix:** It exits with 1 once the node is active.
- **Cost:** None.
- **Test:** `a_waiting_drain_fails_once_it_is_cancelled`.
