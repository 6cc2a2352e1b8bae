# A node that was cut off obeyed a revoked admin token

Known from the limits that 0.2.0 documented.

**Symptom.** Such a node accepted every request of an `admin` or `metrics` token that it answers by itself, for as long as the partition lasted.

**Cause.** Those scopes were exempt from the lease on the node's tokens, so that they work during an outage.

**Fix.** `recover-shard` [needs a key](../operator-recovery.md#the-key). Backup requests, and probes that write to a store with the node's credentials, now need the
lease whatever the scope. Only the status, the metrics, the map and a probe that reads an archive's marker are still exempt.

**Cost.** A node that has been in contact with no shard for 10 s takes no part in a backup.

**What cannot be fixed.** A node without a majority cannot tell a partition, beyond which its token was revoked, from an outage. Refusing both would blind `bursa status` and
the metrics in every outage. Making `token revoke` wait for every node would let one dead node block it.

**Tests.** `a_node_that_is_cut_off_uses_no_store_for_a_revoked_admin`. Expected to fail: `known_issue_a_node_that_is_cut_off_shows_its_status_to_a_revoked_admin`.
