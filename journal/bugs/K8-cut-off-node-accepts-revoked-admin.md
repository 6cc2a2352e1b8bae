# A node that was cut off obeyed a revoked admin token

Known from the limits that 0.2.0 documented.

**Symptom.** Such a node accepted every request of an `admin` or `metrics` token that it answers by itself, for as long as the partition lasted.

**Cause.** Those scopes were exempt from the lease on the node's tokens, so that they work during an outage.

**Fix.** `recover-shard` [needs a key](../operator-recovery.md#the-key). Backup requests, and probes that write to a store with the node's credentials, now need the
lease whatever the scope. Only the status, the metrics, the map and a probe that reads an archive's marker are still exempt.

**Cost.** A node that has been in contact with no shard for 10 s takes no part in a backup.

**No fix exists for the rest.** Take two runs in which node A hears from no other. In the first, the others are down, and the token is valid: the reference requires A's status, which
"answers even when shards have no leader". In the second, A is cut off, and the others revoke the token. A has the same state and gets the same request in both, so it gives the same answer.
A lease of any length only moves the refusal into the first run. The second run could be excluded if `token revoke` waited for A, but the others cannot tell a cut-off A from a dead one, so one
dead node would block every revocation. The status and the metrics name no account.

**Tests.** `a_node_that_is_cut_off_uses_no_store_for_a_revoked_admin`. Expected to fail: `known_issue_a_node_that_is_cut_off_shows_its_status_to_a_revoked_admin`.
