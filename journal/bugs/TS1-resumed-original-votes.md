# TS1. The resumed original of a moved node voted, and a confirmed payment was lost (open)

Found by a model tester of the recovery fixes, on real nodes.

**Symptom.** A voter's machine was paused, and a copy of its volume took over its address. The copy and a second voter confirmed a payment of 900 while
the third was down, and then both stopped. The address returned to the original, which resumed and formed a majority with the third voter. The shard served
the old balance of 1,000 and paid it again. It stopped with `conflicting commits` when the second voter returned. No disk was lost.

| Variant | Cause | State |
|---|---|---|
| The original is restarted after it has resumed | With `109e041`, one witness's answer gave it a new disk incarnation, against which no witness had a record | Fixed by [undoing that change](clone-marks-original-as-replaced.md) |
| The original only resumes | A node queries its witnesses only at its start. They record its incarnation as [replaced](N1-original-of-moved-state-trusted.md), but still accept its votes | Open, and older: `dc8eea4` loses the payment too |

**What limits it.** Peers refuse the original while the address reaches the copy, and a leader that knew the copy's log rebuilds it. The precaution is to end the
original's process before the copy starts.

**What a fix would need.** None was tried for the open variant.

- A witness must tell a running node that its incarnation is replaced, as `109e041` did.
- The node's replicas must then be suspect, as on copied files: no vote until a leader or both other replicas confirm them. A restart must not clear that.
- The witness must ignore that node's Raft messages until then. A notice alone can arrive after the election, so it must know the sender's incarnation before it accepts a vote.
- A drill's clones leave the same records against intact nodes. Discarding the replicas at once would stop a live cluster, so the confirmation must let those keep their votes.

Even then, a third voter that was down for the copy's whole run has no record. That is the limit of any [rollback without a witness](../../docs/promises.md#limits).

**Tests.** In the simulator, `the_resumed_original_of_a_moved_node_is_not_trusted_after_a_restart`, which serves the old balance with the `boot.rs` of `3ca5f60`.
Expected to fail: `known_issue_the_resumed_original_of_a_moved_node_votes_until_it_restarts`. A simulated node has one process, so both run the copy in a second cluster
with the same seed, and take the other nodes' disks from it. The random faults do not cover this case.
