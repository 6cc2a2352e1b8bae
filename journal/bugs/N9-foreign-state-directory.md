# One node on another cluster's state stopped every shard

Found by a model tester of the operator's tools, on real nodes.

**Symptom.** A node started on a test cluster's volume joined as a voter, and both intact replicas of each shard stopped as `diverged`.

**Cause.** Only `cluster-map` named the cluster, and it was written only once the map had changed.

**Fix.** The node file names the cluster and the node, and `cluster-map` is always written, so one damaged file leaves the other. Both are
checked before anything is written. A separate file was rejected: nothing would rewrite it after damage.

A lead of the same tester had the same cause: a node kept running with another cluster's CA or `cluster.json`. The CA's name holds the cluster
id, so the node now compares the two, and verifies its own certificate.

**What remains.** A directory of 0.2.0 or earlier whose map never changed names no cluster until this version has started on it.

**Test.** `files_of_another_cluster_or_node_are_refused`, on real nodes. The format tests had run each fixture with a new cluster's CA, and now
issue one for the fixture's cluster. Expected to fail, in the simulator: `known_issue_the_state_of_another_cluster_from_0_2_0_stops_the_shard`.
