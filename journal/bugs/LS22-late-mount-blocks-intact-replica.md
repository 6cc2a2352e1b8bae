# LS22. A late mount blocked an intact replica for good

Found by a model tester of recovery.

**Symptom.** After a power loss, one disk was lost and another was mounted late. The two intact replicas elected no leader, and `recover-shard` rewound them.

**Cause.** A round of verification collected the voters whose nodes had answered without them, and never removed one. The third replica's verdict stayed `Blocked`.

**Fix.** A reply that reports a voter removes it from that set. Replies can be reordered, but a blocked round repeats its requests at every tick. An old report that overtakes
a later "missing" is still evidence from after the round began. The other parts of a round already follow the latest reply, and so does the check of a recovery epoch.

**Cost.** None.

**Test.** `a_volume_that_is_mounted_late_ends_the_verification_that_its_absence_blocked` in `simulator/tests/simulator/verification.rs`.
