# VR1. A delayed recovery aborted a later one whose further commits were not events

- **Found by:** a model tester of the [containment check](UR1-delayed-recovery-aborts-later-one.md#a-majority-that-returns-in-an-unknown-epoch), which caused it.
- **Showed as:** The steps of UR1, with `token create` or `remove-node` in place of the payments. The later recovery was refused, the token got 401, the node was a member again, and nothing was retained.
- **Cause:** The check compares only events. Map changes, payroll batch updates, freeze versions, the inner steps of a closure and recovery steps are not events.
  The creation of an account is one, but a recovery can keep it and remove the external id.
- **Fix:** A history that holds an event holds the log before it. So the check runs only if the log shows none of those changes from the entry of its last event on, and the node's map is no newer than the log's.
  Otherwise the later recovery completes, as it did before the check existed.
- **Also:** A failed read of the event tail ended the check. It is now repeated after 0.1 s. No test covers that.

| Option | Verdict |
|---|---|
| Compare log positions | Not tried. The leader's log starts at its recovery's snapshot, and no message says at which position that branched. |
| Compare the maps | Not tried. It leaves out the ledger's changes, and the leader's map may have changed since. |
| Remove the check | Not tried. Every majority that returns in an unknown epoch would be rewound again. |

- **How the fix could do harm:** It only withholds aborts, so a working majority in an unknown epoch is rewound in more cases: after such a change, even if the majority has it, and if the replica's log no longer reaches
  back to its last event, as after a restart from a later snapshot. That history is retained, or stops the shard. The scripts of UZ1 and UZ2 still lose nothing, one run each.
- **On real nodes,** one run each: the later recovery exits with 0, the token works on all three nodes, and the node stays removed. The cluster is then not `healthy`, as before the check existed.
- **Test:** `a_delayed_recovery_does_not_abort_a_later_one_with_a_further_token` and `..._with_a_further_freeze_version`. Without the fix, both fail with `the later one was aborted`.
- **Remains,** from reading the code: if the earlier recovery kept both an account's creation and a later event without knowing them committed, it has removed an external id that the aborted recovery might have kept.
  Two attempts in the simulator did not reproduce this, so it has no test. While the creation was uncommitted, the follower received no later event, since `can_build_entry` builds no entry behind one with an account update.
  A follower that lost power with the later event uncommitted kept the external id through its recovery. The later entry's append carries the creation's commit, so the case may be unreachable with an intact WAL.
