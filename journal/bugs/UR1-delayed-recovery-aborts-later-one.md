# UR1. A delayed recovery aborted one that was commanded later, from a newer log

- **Found by:** a model tester of the fix of [UO1](UO1-pending-recovery-rewinds-later.md), which caused it.
- **Showed as:** A recovery hung on a stalled disk. A node returned with 20 more credited payments, and the repeated command chose it. The first recovery completed meanwhile, the second was aborted, and the 20 payments were only retained.
- **Cause:** Any leader of the replica's epoch or a later one aborted a pending recovery, including the leader that the earlier command had made.
- **Fix:** A pending recovery ignores a leader whose epoch lies between the latest one that its survey knew of and its own. To ignore every epoch above the replica's own would bring UO1 back for a replica that has missed a recovery.
- **How the fix could do harm:** A majority that returns in an epoch of which no surveyed node had heard looks the same, so it does not abort the recovery. That is as before the fix of UO1: the command has exited with 4, and the other history is retained.
- **Test:** `a_delayed_recovery_does_not_abort_one_that_was_commanded_later` in the simulator.
