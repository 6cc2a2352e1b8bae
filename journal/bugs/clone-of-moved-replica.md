# The clone of a moved replica stops the live shard

Found by a model's sweep of the simulator, on seed 2890. Open, and no fix was tried.

**Symptom.** A node is copied, its replica is moved to another node, and the copy is then recovered in a drill. When the copy reaches the live network, the shard
stops until an operator chooses a history.

**Cause.** [The proof of a clone](N68-recovered-clone-fences-live-cluster.md) needs the original to have followed a leader before and after the drill. A replica that
was removed before the drill has not.

**Option.** Refuse an epoch whose voter was removed. A real recovery from a replica that missed its removal would be refused too, and its history rewound.

**Test.** `known_issue_a_clone_of_a_replica_that_was_moved_before_the_drill_is_not_refused`, in the simulator.
