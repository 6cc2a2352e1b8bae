# R5. The recovery report hid the loss

- **Found by:** a model tester, on real nodes of 0.2.0.
- **Showed as:** `intact_until` was up to 7 s after 30 lost transfers.
- **Cause:** It was the time of an entry that never committed.
- **Fix:** The report describes the last entry that is known to be committed, and entry times never go back. See [operator-recovery.md](../operator-recovery.md).
- **Cost:** A clock that is ahead pins its shard's times until the real one catches up.
- **Test:** `the_report_of_a_paused_leader_precedes_every_lost_transfer`.
