# HL8. `healthy` while the followers could not reach each other

- **Found by:** a model tester of node health.
- **Showed as:** `status` said that any node or zone may fail. Stopping the leader then stopped every shard.
- **Cause:** The verdict used only the leader's view of its followers.
- **Fix:** Each node's status lists the peers that it cannot reach. A shard with a blocked link is degraded, a zone is critical unless a connected majority is outside it, and `status` names the link. See [the design](../link-views.md).
- **Cost:** A node that starts is healthy only once its peers have echoed a report, which takes about two ticks.
- **Test:** `a_link_between_two_followers_degrades_the_verdict_and_makes_the_leaders_zone_critical`.
