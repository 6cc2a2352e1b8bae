# HL10. A link that rejected connections got no detour

- **Found by:** a model tester of node health.
- **Showed as:** A ready node answered `unknown` to every transfer of one shard.
- **Cause:** A gateway took a refused connection for a dead process, which no relay could reach either.
- **Fix:** After 1 s of refusals, one dial per second asks two relays. Once one succeeds, every dial does. All other refusals are still reported at once, which a failover depends on.
- **Cost:** A node that keeps dialing a dead process causes two handshakes per second at other nodes.
- **Test:** `a_gateway_reports_a_refusal_at_first_and_then_reaches_the_node_through_another`.
