# LS15. A recovered first node ignored the rebooted nodes that were added later

Found by a model tester of recovery.

**Symptom.** The only node of a cluster was recovered from files that predated two added nodes. Those had rebooted, and held a payment. The first node served the old balance for good.

**Cause.** An unverified map gave its addresses only if it had a higher version, and a recovery raises the version above that of every lost change. The first node could not answer the others.

**Fix.** A recovered map also borrows the addresses of a map from the history that it continues, and keeps them by the same condition. The epochs then meet, and the shard stops as `diverged`.

**Cost.** None. Until that contact the node still serves, like any recovery that has missed a majority.

**Test.** `a_recovery_from_before_the_growth_notices_the_added_nodes_that_have_rebooted` in `cli/tests/cli/reboots.rs`, formerly an expected failure.
