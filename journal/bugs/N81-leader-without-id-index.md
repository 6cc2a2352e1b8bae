# N81. A node without its id index took the leadership

- **Found by:** a model tester of the nodes.
- **Showed as:** After a catch-up by snapshot during an archive outage, new random ids got `unknown` at `healthy`.
- **Cause:** An index counted as behind only above 32 unindexed segments.
- **Fix:** Already in place: one unindexed archived segment makes the index `Missing`, however the replica came to lack it. Such a replica leads only if no other can, and the cluster is `degraded`.
- **Cost:** None.
- **Test:** `a_replica_without_its_id_index_does_not_lead_while_a_peer_has_one`.
