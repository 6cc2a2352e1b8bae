# An erased node trusted its first map after a restart

Found by a model tester of the operator's tools, on real nodes.

**Symptom.** After its second start it accepted a revoked admin token, and refused the valid one.

**Cause.** The node doubted its map only in the start that created the WAL.

**Fix.** It doubts the map while it has neither a stored map nor a replica with state, and stores no map that it doubts. A flag in the
node file was rejected, since that file can be lost alone.

**Cost.** A node without replicas whose `cluster-map` is missing or damaged admits no client until a peer answers.

**Test.** `an_erased_node_doubts_its_first_map_through_any_restarts`, in the simulator.
