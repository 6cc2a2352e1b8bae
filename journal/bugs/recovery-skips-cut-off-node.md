# `recover-shard` did not wait for a cut-off node, and lost a payment

- **Found by:** a model tester of the operator's tools.
- **Showed as:** Packets to the newest replica were dropped for 6 s. `recover-shard --timeout 60s` exited with 0 after 2 s, from an older copy that lacked a credited payment.
- **Cause:** [The earlier fix](lead-survey-ignores-timeout.md) repeated only a survey that took 2 s. A TCP connection attempt ends after 1 s, and a missing route or a reset sooner. Nothing waited for a node that is newer than every map that was reached, or if no node answered.
- **Options:** Waiting after a refused connection too would cover a rejecting firewall, but delay every recovery by `--timeout`, since the procedure starts by stopping the lost nodes.
- **Fix:** The commands with a key repeat the discovery and the survey after every error but `ConnectionRefused`, under one deadline, and name the nodes that they wait for. The runbook passes 1 minute instead of 10.
- **Cost:** A machine that is off, a name that does not resolve or a wrong key delays these commands by `--timeout`, at least 10 s, plus the last survey. A rejecting firewall still looks like a stopped node.
- **Test:** `a_recovery_waits_for_a_node_that_fails_immediately_until_its_port_refuses_connections`, and for newer nodes `files_from_before_a_membership_change_do_not_fork_the_ledger`.
