# A recovery without space for the WAL was never aborted

- **Found by:** a model tester of the fix of [UO1](UO1-pending-recovery-rewinds-later.md).
- **Showed as:** With `ENOSPC` on the WAL's writes, `recover-shard` exited with 4, although the docs promise an abort after 3 s.
- **Cause:** Only the failures of the snapshot and of the retention were counted. The snapshot waits for a state record, so it was never tried.
- **Fix:** A recovery that waits for that record is aborted once the WAL has lacked space for 3 s.
- **How the fix could do harm:** The 3 s include the time before the request, so a command within 0.2 s of freeing space can be refused. An abort after the commit is impossible, since the snapshot follows the record.
- **Test:** `a_recovery_without_space_for_the_wal_is_refused_and_leaves_a_voter` in the simulator.
