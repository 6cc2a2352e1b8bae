# The relay stopped silently after a CA rotation

- **Found by:** a model.
- **Showed as:** At the next restart of the nodes, deliveries ended. The log said only that a shard gave no answer. `events --follow` had the same code.
- **Cause:** The client loaded `ca.pem` once, and the feed reports every failure as a timeout.
- **Fix:** Both commands open a probe connection with their current files every 2 s. They switch to changed files, and exit with 2 if the CA verifies no node. A silent node no longer hides the certificate error of the others. See [certificate checks](../certificate-checks.md).
- **Cost:** One handshake and one map every 2 s, and with an admin token a line in the log of a node. A relay that lacks the new `ca.pem` exits at step 2 of the rotation, although its open connections would still work.
- **Test:** `the_relay_and_a_following_reader_load_a_new_ca`, `a_relay_whose_ca_file_is_outdated_exits_with_the_cause` and `a_silent_node_does_not_hide_a_certificate_error`.
