# R16. The cluster was `healthy` while new random ids failed

- **Found by:** a model tester, on real nodes of 0.2.0.
- **Showed as:** With the archive down, a wiped node led again and answered `unknown`.
- **Cause:** Neither elections nor health considered a missing id index.
- **Fix:** Such a replica leads only if no other can, and the cluster is `degraded`. See [health.md](../health.md).
- **Test:** `a_replica_without_its_id_index_does_not_lead_while_a_peer_has_one`, `a_missing_archived_segment_does_not_stop_the_eviction_of_a_rebuilt_node`.
