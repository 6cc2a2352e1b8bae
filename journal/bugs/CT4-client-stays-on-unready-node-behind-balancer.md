# CT4. Behind a load balancer, clients stayed on a failed node

- **Found by:** a model.
- **Showed as:** With one endpoint, every resend used the keep-alive connection to a cut-off node, and the call returned `unknown` after 30 s.
- **Cause:** Leaving a node only advanced an index into the endpoints, and the watchdog needed a second endpoint.
- **Fix:** Leaving a node drops its connections. With one or two endpoints, a request that is open for 1 s is [copied once](../client-failover-behind-a-balancer.md) to a new connection whose node is ready.
- **Cost:** There a slow request is sent twice, and its result can be `replayed`.
- **Test:** `test_a_failed_node_behind_haproxy_is_left`, `test_a_connection_is_left_after_its_node_has_refused_to_serve` and `test_the_answer_to_a_hedged_transfer_is_true_of_both_copies` in the clients' shared suite.
