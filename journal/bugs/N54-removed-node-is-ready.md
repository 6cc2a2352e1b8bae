# N54. A removed node answered `/readyz` with 200

- **Found by:** a model tester of the clients.
- **Showed as:** Every request to it failed after 10 s, and a load balancer kept using it.
- **Cause:** Readiness was "all of its replicas are ready", which holds for none.
- **Fix:** A node without replicas must be a member and have heard from a peer in the last 5 s. It hears at least the answer to its report each second. Exiting was rejected, since a service manager would restart the node in a loop.
- **Cost:** Such a node may be unready while shard 0 has no leader.
- **Test:** `a_node_without_replicas_is_ready_only_while_it_reaches_its_peers`, `a_removed_node_is_not_ready_and_is_not_started_again`.
