# D16. A removed node reported an outage

Found by a model tester of the dashboard, in Chromium.

**Symptom.** Its page said that payments were stopped, in a healthy cluster.

**Cause.** Its peers refuse it, so it sees them all as down.

**Fix.** The node remembers a handshake that refused it as removed, and reports `node_removed` in `/v1/status`. The
first attempt looked for the node in its own cluster map, and failed: the node did not get the map that removed it.

**Cost.** None.

**Test.** `test_removed_node_gives_no_verdict_on_the_cluster` in `python/tests/test_dashboard.py`.
