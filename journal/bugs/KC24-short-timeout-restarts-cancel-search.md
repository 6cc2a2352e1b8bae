# KC24. A short timeout restarted the search of a cancel

- **Found by:** a model.
- **Showed as:** With a timeout of 10 s or less, each retry of a long cancel went to another node, which had no checkpoint.
- **Cause:** Every timeout counted as the node's failure, also one that the call's deadline had cut short.
- **Fix:** Such a timeout of a cancel starts a check of the node, and the client leaves it only for a better one.
- **Cost:** None.
- **Test:** `test_a_cancel_with_a_short_timeout_stays_on_the_node_that_searches` in the clients' shared suite.
