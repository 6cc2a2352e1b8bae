# UR1. A delayed recovery aborted one that was commanded later, from a newer log

- **Found by:** a model tester of the fix of [UO1](UO1-pending-recovery-rewinds-later.md), which caused it.
- **Showed as:** A recovery hung on a stalled disk. A node returned with 20 more credited payments, and the repeated command chose it. The first recovery completed meanwhile, the second was aborted, and the 20 payments were only retained.
- **Cause:** Any leader of the replica's epoch or a later one aborted a pending recovery, including the leader that the earlier command had made.
- **Fix:** A pending recovery ignores a leader whose epoch lies between the latest one that its survey knew of and its own. To ignore every epoch above the replica's own would bring UO1 back for a replica that has missed a recovery.
- **Test:** `a_delayed_recovery_does_not_abort_one_that_was_commanded_later` in the simulator.

## A majority that returns in an unknown epoch

- **Showed as:** Such a majority looks like a delayed recovery, so it did not abort the pending one, which then rewound it. [UZ1](UZ1-reconciling-shard-hides-pending-recovery.md) and [UZ2](UZ2-joined-recovery-hides-later-one.md) showed that on real nodes.
- **Fix:** The pending replica sends that leader the containment query that precedes a rebuild, for the history that its recovery would keep. If the leader holds all of it, the recovery gains nothing, and is aborted.
- **How the fix could do harm:** A wrong verdict would bring UR1 back. It did so for [changes that are not events](VR1-containment-check-ignores-other-changes.md). Only `Contained` aborts, and the test above, whose later log has 20 more transfers, still passes.
- **Test:** `a_majority_of_an_unknown_recovery_epoch_aborts_a_recovery_whose_history_it_contains`. Without the fix it fails with `the recovery completed; is_written is false`.
- **Open:** If the pending recovery has events that the leader lacks, or may have other such changes, it still wins. To give way would lose those events, which is UR1. The other history is retained, and stops the shard if it has commits from after the command.
  See `known_issue_a_majority_of_an_unknown_epoch_does_not_abort_a_recovery_with_events_that_it_lacks`.
