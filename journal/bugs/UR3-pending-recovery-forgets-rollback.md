# UR3. A rollback that was reported during a pending recovery was forgotten at a restart

- **Found by:** a model tester of the fix of [UO1](UO1-pending-recovery-rewinds-later.md). The bug is older.
- **Showed as:** A node started from an image, and its recovery hung. A witness reported the rollback. After a restart the node voted as intact, and a credited payment of 900 was gone without a report.
- **Cause:** The evidence waited in memory for an abort, while the node stored a new disk incarnation, after which no witness reports the rollback again.
- **Fix:** Evidence applies at once to the phase that an abort would return to, and its validity goes to the WAL as at any other time. The list of deferred evidence is gone. To delay the new incarnation instead would have covered only rollbacks.
- **The same elsewhere:** The notice that a copy of the node has run was dropped during a pending recovery. It now makes that phase suspect. Found by reading, and tested only on the state machine.
- **How the fix could do harm:** A `Lost` record could outlast a recovery that completes, and keep the shard closed. Both the completion and a start that finds the recovery's snapshot replace that state. The tests of UR1 complete a recovery after such a record.
- **Test:** `a_rollback_that_is_reported_during_a_pending_recovery_survives_a_restart` in the simulator.
