# `recover-shard` answered before the recovery was durable

- **Found by:** the simulator, through [an interrupted recovery](interrupted-recovery-leaves-replica.md).
- **Showed as:** After a power loss just after the node's answer, the shard had no leader. The replica had the new epoch, so it fenced the others and ranked first in the next survey, but it could not vote.
- **Cause:** A recovery took two writes: the snapshot, and then the state record that restores the vote of a copied, lost or diverged replica. The node answered between them.
- **Options:** Answering after the second write makes success durable, but a crash between the two still leaves an epoch without a leader. Trusting every recovery's snapshot at start would give a vote to a replica whose WAL has lost later entries.
- **Fix:** The node makes a state record durable before it writes the snapshot. At start, an intact WAL that ends before a recovery's snapshot shows that the new epoch has logged nothing, so the replica is valid. The snapshot is thereby the only commit point. Evidence of a copy, a rollback or damage still counts.
- **Cost:** One more WAL sync per recovery. No layout has changed.
- **Test:** `a_recovery_survives_a_power_loss_at_the_moment_of_its_answer`, in the simulator.
