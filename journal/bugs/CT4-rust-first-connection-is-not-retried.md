# CT4 in Rust. The first connection was never retried

- **Found by:** a model.
- **Showed as:** Behind a load balancer with one failed node, some commands exited with 4 after 5 s, whatever `--timeout` was. So did any command while the cluster was starting.
- **Cause:** Each endpoint got one attempt.
- **Fix:** A silent attempt is [repeated beside itself](../dialing.md#the-first-connection), and failed ones until the timeout. A wrong token, CA or protocol fails at once.
- **Cost:** A command reports a stopped cluster only after `--timeout`, and `Client::connect` after 10 s. A handshake of 1 s causes up to ten others.
- **Test:** `the_first_connection_passes_eight_failed_nodes_behind_one_endpoint`, `test_a_command_retries_its_first_connection`.
