# A redeployed first state served as `healthy`

Found by a model tester of the operator's tools, on real nodes.

**Symptom.** The directories that `init` wrote were copied onto a shard's three nodes again. The shard served its initial balances.

**Cause.** Copies of a first state start by themselves, and no node recorded that this state had been continued.

**Fix.** The reported case already passed, since the running nodes had heard of the shard's leader and held a receipt. Neither helps
if they have restarted and the lost transfers were within the shard. The first state is now a [replaced incarnation](N1-original-of-moved-state-trusted.md),
which [three nodes outside the shard](K4-image-rollback-serves-old-state.md) store too. The shard waits for `recover-shard`.

Deleting `state/` from the directory of `init` after the first start was not an option: that directory is on another machine.

**After every disk was replaced.** The simulator found a gap in this fix, as seeds 8834708 and 8838186 at `933137e`. An erased node names no earlier
incarnation, so once its witness had been erased too, nobody knew that the first state had run. The shard served it, and issued account ids again.
Such a node now also reports the watermark of a first start, once it has an active replica. That is one more message per report. Declaring the whole first
incarnation replaced was rejected: a node that had started on an unmounted volume would then distrust its real disk.

**What remains.** If every node that is up was redeployed too, the disks are byte for byte those of a first deployment.

**Test.** `a_redeployed_first_state_does_not_serve`, and `…_after_every_disk_was_replaced`, in the simulator, whose random runs also draw this fault.
Expected to fail: `known_issue_a_redeployed_first_state_serves_while_every_witness_is_down`.
