# N55: a node could not serve a shard while its link to that leader was blocked

**Found by** a model tester of the core.

**How it showed.** Every transfer of that shard through the node ended `unknown` for as long as the fault lasted, although the node was ready.

**Cause.** A gateway only dialed the leader itself.

**Fix.** After 1 s without a connection it also asks two random members for a tunnel, which copies the bytes of a gateway connection. The relay ends
it after 60 s, or when the gateway is removed.

**Options.** Forwarding request by request would repeat admission, streaming and memory limits at the relay. A silence timeout of 2 s would replace an open
connection sooner, but would also close those that a busy leader has stopped reading.

**Cost.** An open connection is still replaced only after 10 s. Each attempt to reach a dead machine costs two handshakes at other nodes.

**Test.** `a_gateway_reaches_a_node_through_another_until_it_is_removed` in `crates/server/src/peer/tunnel.rs`.
Expected to fail: `known_issue_a_request_times_out_on_a_blocked_connection_to_its_leader`, which runs the gateway's client library against a mock cluster.
