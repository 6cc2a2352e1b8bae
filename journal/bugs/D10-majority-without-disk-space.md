# D10. A majority without disk space read as degraded

Found by a model tester of the dashboard, in Chromium.

**Symptom.** With two of three disks full, or one full and one node down, every transfer got `disk_full`, but the page
did not say that payments were stopped.

**Cause.** The leader, the health verdict and the overview each had their own rule. The page also had no condition for a
stalled shard, and showed it as `ok`.

**Fix.** The leader reports its own decision in `ReplicaStatus::is_disk_full`, and the other two rules are gone. The
page names stalled shards.

**Cost.** One byte per replica in a node's status.

**Test.** `test_majority_without_disk_space_stops_payments` and `test_stalled_shard_stops_payments` in
`python/tests/test_dashboard.py`.
