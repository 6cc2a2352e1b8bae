# The loss of one zone and a restart stopped uploads

- **Found by:** a model tester of the operator's tools.
- **Showed as:** Of six nodes in three zones, the zone of nodes 0 and 1 was lost and the other four restarted together. Nothing was uploaded, and `status` showed the archive as `working`.
- **Cause:** The [trust anchors](nodes-confirm-a-shared-wrong-copy.md) were the two oldest active nodes, regardless of their zones.
- **Fix:** The second anchor is the oldest active node outside the first one's zone, if the first has a zone and such a node exists. A third anchor would have been one more node that can confirm a wrong copy.
- **Cost:** The first node of a zone that is added to a cluster of one zone is an anchor at once. If it shares a wrong copy with another node, they confirm each other.
- **What remains:** With both anchors down, the stall is the same, and [`status` shows it](unconfirmed-archive-shown-as-working.md).
- **Test:** `trust_anchors_are_in_different_zones_if_possible`.
