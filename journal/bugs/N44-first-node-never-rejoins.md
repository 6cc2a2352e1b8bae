# The first node of a grown cluster did not rejoin

Found by a model tester of the public interfaces, on real nodes.

**Symptom.** After a one-node cluster grew to three, node 0 never answered again once its disk was erased.

**Cause.** Its `cluster.json` lists no peer, so it sent nothing, and no peer learned that it needed the map.

**Fix.** None was needed beyond the one for wiped nodes whose first peers were removed: a node sends its map to a silent earlier node. The
case fails on 0.2.0 and passes since that change.

**Test.** `the_first_node_of_a_grown_cluster_rejoins_with_an_empty_disk`, in the simulator. It was added later, and has not been seen to fail.
