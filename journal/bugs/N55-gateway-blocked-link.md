# N55: a node could not serve a shard while its link to that leader was blocked

**Found by** a model tester of the core.

**How it showed.** Every transfer of that shard through the node ended `unknown` for as long as the fault lasted, although the node was ready.

**Cause.** A gateway only dialed the leader itself.

**Fix.** After 1 s without a connection it also asks two random members for a tunnel, which copies the bytes of a gateway connection. The relay ends
it after 60 s, or when the gateway is removed.

A connection that was already open stayed in use for 10 s. A leader probe that has had only silence for 1 s is now repeated on a second connection. If that one
completes it, which takes a commit, while the first still delivers nothing, it replaces the node's silent connections. A slow leader answers the older probe first.

**Options.** Forwarding request by request would repeat admission, streaming and memory limits at the relay. A silence timeout of 2 s would replace an open
connection sooner, but would also close those that a busy leader has stopped reading.

**Cost.** Each attempt to reach a dead machine costs two handshakes at other nodes. A leader that is silent for 1 s gets one more connection from each client that waits for it.

**Open.** Probes use the connection for small requests. If only one for large batches was open when the link failed, the probe succeeds on a new connection, and the other is still replaced after 10 s.
Probing on that connection was not tried: a probe would wait behind the batches.

**Test.** `a_gateway_reaches_a_node_through_another_until_it_is_removed` in `crates/server/src/peer/tunnel.rs`. In `crates/client/tests/failover.rs`:
`blocked_connections_to_a_leader_are_replaced_by_one_that_answers`, `a_slow_leader_keeps_its_connection` and
`known_issue_a_blocked_connection_for_large_batches_is_kept_if_the_other_one_works`.
