# D20. An audit from before a recovery was shown as current

Found by a model tester of the dashboard, in Chromium.

**Symptom.** After a recovery that lost a mint, the old supply was a green "Balanced" for 7 s.

**Cause.** The node caches an audit for 10 s, whatever happens meanwhile.

**Fix.** An audit keeps the shards' recovery counts from before its start. Once one has grown, the node discards it and
starts another. A check in the page would miss a tab that opens later, and the metrics.

**Cost.** The status has no audit for a moment after a recovery. An audit starts after the poll of the nodes, not beside
it.

**Test.** `test_audit_from_before_a_recovery_is_not_reported` in `python/tests/test_recovery.py`.
