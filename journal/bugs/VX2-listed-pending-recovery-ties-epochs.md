# VX2. Two commands that listed the same pending recovery got one epoch

- **Found by:** a model tester of the fix of [VO1](VO1-listed-pending-recovery-wins-by-clock.md), on real nodes. No release had it.
- **Showed as:** A recovery hung on a node whose clock was 1 h ahead. Two more, 13 s apart, listed it and knew nothing of each other. The shard stopped when they met.
  `recover-shard` then defaulted to the earlier history, whose log was longer, and 20 of 20 payments were missing (2 of 2 runs).
- **Cause:** The pending replica always reported the same time, so each plan got the pending epoch plus 1.
- **Fix:** The replica adds the time since its request, by its monotonic clock. No layout has changed.
- **On real nodes,** 0 of 20 payments were missing, and the shard did not stop: two runs of that case, and one in which the later recovery admits the wiped node first.
  The four cases of VO1 lost none of the new recovery's payments, in one run each.
- **Cost:** The plan is now raised by the pending node's whole clock error, however long that recovery has been pending. Before, the raise shrank as time passed. So [VX1](VX1-raised-epoch-outlives-wrong-clock.md) lasts for that error, counted from the superseding command.

| How the fix could do harm | Guard |
|---|---|
| The reported time falls below the pending epoch, which is VO1 | It only rises. The test of VO1 still passes. |
| A plan is raised with correct clocks | By at most one epoch step of 32 ms, unless the pending epoch was itself ahead of real time |
| The pending node's monotonic clock jumps ahead | None. The plan is then ahead, as with a wall clock that is. |

- **Test:** `two_recoveries_that_supersede_the_same_pending_one_are_ordered_by_their_surveys`. Without the fix it fails with `later_epoch does not exceed earlier_epoch; offset_ms is 3600000`.
