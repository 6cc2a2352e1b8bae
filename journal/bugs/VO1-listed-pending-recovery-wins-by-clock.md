# VO1. A pending recovery that `recover-shard` had listed won later, by its clock

- **Found by:** a model tester of the fix of [UR1](UR1-delayed-recovery-aborts-later-one.md), on real nodes.
- **Showed as:** A recovery hung on the disk of a node whose clock was 60 s ahead. The repeated command listed it, recovered from another node, and exited with 0. When the disk resumed, 40 of 40 credited payments gave 404, and the cluster was `healthy`.
  The containment query of UR1 had since ended that case, but only while the pending node runs, hears the leader and has no event that the leader lacks.
- **Cause:** The command takes its new recovery for the later one. But each epoch came from its own node's clock.
- **Fix:** A replica with a pending recovery reports, in `observed_unix_ms`, the earliest time whose epoch exceeds the pending one. The plan takes the latest of those times and the chosen node's clock.
  No layout has changed.
- **On real nodes,** one run each. The columns count the missing payments that the new recovery held or credited.

  | The pending node | Before | After | Before, with correct clocks |
  |---|---|---|---|
  | Is 60 s ahead, and its disk resumes | 0 of 40 | 0 of 40 | 0 of 40 |
  | Is 60 s ahead, and restarts after its rename | 40 of 40 | 0 of 40 | 0 of 40 |
  | Restarts after its rename, and the chosen node is 60 s behind | 40 of 40 | 0 of 40 | The same run |
  | Is 60 s ahead and has the longer log, and `--node` names the other | 20 of 20 | 0 of 20 | 0 of 20 |

| Option, none implemented | Verdict |
|---|---|
| Exit with 4 | Clients pay into the new history whatever the exit code |
| Raise the plan above the pending node's current clock | Fails if that clock has been corrected since the request, or is out of range |
| Count the pending term in `highest_term` | The new recovery would take itself for forked, and the earlier leader would abort it, which is UR1 |

| How the fix could do harm | Guard |
|---|---|
| The [proof of a clone](N68-recovered-clone-fences-live-cluster.md) needs the node's own clock | The plan changes only beside a pending epoch that is not below that clock. A drill in that state can pass for a real recovery, as with any wrong clock. A real recovery cannot pass for a clone, since its time only rises. |
| An unreached majority does not [stop the shard](K5-recoveries-ordered-by-clock.md) for commits before the raised time | That is the known limit of a clock that is ahead. The pending recovery had the same epoch, less one step. |
| A clock beyond 2059 is the latest time, but gives the lowest epoch | Times are compared by the recovery clock. The test sets either node's clock out of range. |
| The request goes to the pending node, which has aborted since the survey | The new epoch is then older than the command, by at most the time since the first one. That can only stop the shard for more commits. |

- **What remains:** A pending recovery that completes out of the leader's reach stops the shard when they meet, also with correct clocks. Both histories are intact, and the next `recover-shard` defaults to the later one.
  A pending node that the command does not reach is still ordered by its clock.
- **Regressions:** [VX2](VX2-listed-pending-recovery-ties-epochs.md), which is fixed, and [VX1](VX1-raised-epoch-outlives-wrong-clock.md), which is open and says why this fix stays.
- **Test:** `a_recovery_supersedes_a_surveyed_pending_one_whatever_the_clocks_say`. Without the fix it fails with `the pending recovery won; offsets_ms is (60000, 0, 0)`.
  Its first version required the pending node to rejoin by itself, which correct clocks do not give either.
  `known_issue_a_superseded_recovery_that_completes_in_isolation_stops_the_shard` shows the stop that remains.
