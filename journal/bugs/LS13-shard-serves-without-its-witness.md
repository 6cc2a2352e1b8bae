# LS13. A rolled-back shard served after 5 s without its witnesses

Found by a model tester of recovery.

**Symptom.** After a power loss, the three nodes of a shard booted from images, before the nodes of its witness. After 5 s it served an old balance, and paid a used id again with another amount.

**Cause.** A timeout ended the peer check, whether or not the disks were proven current.

**Fix.** If a majority of the voters has rebooted since the last check, only the witnesses or `resume-shard --lost-nodes` end the wait. See [the design](../waiting-for-witnesses.md).

**Cost.** Availability: after a power loss or a first start, a shard that is down also stops the up to three shards that it witnesses. With three replicas, one node that stays down stops its own shards
and those, until it returns or `resume-shard` has run. The node file grows by about 17 bytes per replica.

**Test.** `a_rolled_back_shard_waits_for_its_witness_through_further_restarts` and the three tests after it in `simulator/tests/simulator/witness_shards.rs`, and `cli/tests/cli/rewinds/power_losses.rs`.
