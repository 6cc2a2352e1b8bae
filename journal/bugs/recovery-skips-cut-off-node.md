# `recover-shard` did not wait for a cut-off node, and lost a payment

- **Found by:** a model tester of the operator's tools.
- **Showed as:** Packets to the newest replica were dropped for 6 s. `recover-shard --timeout 60s` exited with 0 after 2 s, from an older copy that lacked a credited payment.
- **Cause:** [The earlier fix](lead-survey-ignores-timeout.md) repeated only a survey that took 2 s. A TCP connection attempt ends after 1 s, and a missing route or a reset sooner. Nothing waited for a node that is newer than every map that was reached, or if no node answered.
- **The first fix was incomplete.** It took `ConnectionRefused` for a stopped node, so that the usual recovery had no delay. A node between two starts, or behind a rejecting firewall, gives the same error.
- **Options:** A short fixed wait after a refused connection would cover `RestartSec=1`, but neither a restart backoff nor a firewall. No error shows that a node is gone; only the operator knows that.
- **Fix:** The commands with a key repeat the discovery and the survey after every error, under one deadline, and name the nodes that they wait for. `--lost-nodes` exempts the nodes that the operator has given up.
- **Cost:** Without `--lost-nodes`, any node that is down delays these commands by `--timeout`, at least 10 s, plus the last survey.
- **Test:** `a_recovery_waits_for_the_newest_replica_while_its_port_refuses_connections`, `a_recovery_waits_for_a_node_that_fails_immediately_and_if_no_node_answers`, and for newer nodes `files_from_before_a_membership_change_do_not_fork_the_ledger`.
