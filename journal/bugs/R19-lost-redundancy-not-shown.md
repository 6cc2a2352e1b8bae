# R19. Lost redundancy was invisible

- **Found by:** a model tester, on real nodes of 0.2.0.
- **Showed as:** Clusters of one or two nodes, or that depended on one zone, were only `healthy`.
- **Cause:** Health compared the voters with the placement alone.
- **Fix:** The first are `no_redundancy`, and `status` names each such zone. See [health.md](../health.md).
- **Test:** `a_complete_cluster_has_no_redundancy_until_it_has_three_nodes`, `status_names_each_zone_whose_failure_would_stop_shards`.
