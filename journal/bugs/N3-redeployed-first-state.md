# A redeployed first state served as `healthy`

Found by a model tester of the operator's tools, on real nodes.

**Symptom.** The directories that `init` wrote were copied onto a shard's three nodes again. The shard served its initial balances.

**Cause.** Copies of a first state start by themselves, and no node recorded that this state had been continued.

**Fix.** The reported case already passed, since the running nodes had heard of the shard's leader and held a receipt. Neither helps
if they have restarted and the lost transfers were within the shard. The first state is now a [replaced incarnation](N1-original-of-moved-state-trusted.md),
which [three nodes outside the shard](K4-image-rollback-serves-old-state.md) store too. The shard waits for `recover-shard`.

Deleting `state/` from the directory of `init` after the first start was not an option: that directory is on another machine.

**What remains.** If every node that is up was redeployed too, the disks are byte for byte those of a first deployment.

**Test.** `a_redeployed_first_state_does_not_serve`, in the simulator, whose random runs also draw this fault.
