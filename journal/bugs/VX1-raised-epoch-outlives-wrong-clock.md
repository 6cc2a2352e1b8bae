# VX1. An epoch that was raised above a pending recovery outlives its wrong clock

- **Status:** Open, not reached. It is a regression of the fix of [VO1](VO1-listed-pending-recovery-wins-by-clock.md), and no release had it.
- **Found by:** a model tester of that fix, on real nodes.
- **Shows as:** A recovery hangs on a node whose clock is 1 h ahead. The repeated command lists it, and recovers from another node. The first node is wiped, and its clock corrected.
  Within that hour, a third recovery misses a working majority (3 of 3 runs), or knows nothing of the second (2 of 2). 20 of 20 credited payments then give 404, the shard never stops, and the cluster is `healthy`.
- **Cause:** `choose_plan_time` raises the second epoch by the whole clock error. Later epochs are random steps above it, so they no longer give the time of their command.
  `record_late_events` then finds no event after that time, as in [K5](K5-recoveries-ordered-by-clock.md) with a clock that is still wrong.
- **Why the fix of VO1 stays:** Both bugs need a hung recovery on a node whose clock is ahead, and a second command. VO1 then lost payments after only a restart of the hung node.
  VX1 and [VX2](VX2-listed-pending-recovery-ties-epochs.md) need a third recovery, across a partition or beside an unreached node.

| Option, none implemented | Verdict |
|---|---|
| Undo the fix of VO1 | Restores the likelier loss |
| Store the command's time apart from the epoch | Changes a stored layout and the wire format |
| Warn when the plan is raised | Prevents no loss |

- **Test:** `known_issue_an_epoch_raised_above_a_pending_recovery_outlives_its_wrong_clock`, for the missed majority. It first runs the same steps with correct clocks, which must lose nothing.
