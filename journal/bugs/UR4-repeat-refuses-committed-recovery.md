# UR4. A repeated `recover-shard` exited with 1 beside a recovery that later rewound the shard

- **Found by:** a model tester of the fix of [UO1](UO1-pending-recovery-rewinds-later.md). The bug is older.
- **Showed as:** The survivor's disk hung in the snapshot's rename, or in the sync after it. The lost nodes returned, and the repeated command said `every shard has a leader`. When the disk resumed, 20 of 20 credited payments were gone.
- **Cause:** A replica with a pending recovery reported the same status as one that is being rebuilt.
- **Fix:** Until its recovery is completed or certain to abort, the replica reports a `vote_floor` that no candidate reaches. That is true for older commands too, and changes no message's layout, as a new role would. `recover-shard` and `resume-shard` name the node and exit with 4, unless they get that recovery's outcome or recover the shard anew.
- **How the fix could do harm:** It changes no plan. A dry run beside a pending recovery exits with 4 instead of 1.
- **Test:** `a_refusal_does_not_hide_a_pending_recovery`, and the status in `aborted_recoveries.rs`.
  The former fails with `called Result::unwrap() on an Err value: []` if the command ignores that `vote_floor`, and with `BadInput` instead of `Unknown` if a pending recovery has no exit code of its own.

## The rewind

- **Cause:** The decision to rename was final. Yet until the job reports, no client, peer or operator has seen the recovery, the replica's state is unchanged in memory, and the WAL keeps its log.
- **Fix:** A leader aborts the recovery after the rename too. An ordinary checkpoint then replaces the recovery's snapshot, and the replica continues under its id and with its vote.
  It reports the recovery as pending until that checkpoint is durable. A recovery that has taken over 1 s [waits 2 s](VR2-leader-wait-too-short.md) after its write, so that a node that was paused reads the leader's messages first.
- **On real nodes,** one run each, with the lost nodes back before the fault ended:

  | Fault after the command | Before | After |
  |---|---|---|
  | The directory's sync hangs | 20 of 20 payments missing | 0 missing |
  | The same, and the node is paused until the disk has resumed | 20 of 20 missing | 0 missing |
  | The rename hangs, and the majority credits 20 more | The shard stops with conflicting commits | 0 of 40 missing |
  | The directory's sync hangs, and the node is killed and started | Not run | 20 of 20 missing |

- **How the fix could do harm:**

  | Risk | Guard |
  |---|---|
  | The node reports an abort, and a restart completes the recovery | The abort follows the durable checkpoint. Tested with failing renames, and a power loss at the moment of the abort. |
  | The reverted replica has lost a vote or an entry | Only the snapshot file was changed. In that test it then forms a majority with one other node. |
  | The checkpoint precedes the former snapshot, whose WAL records may be deleted | Such a recovery is not reverted. It takes a snapshot that was installed and declined just before the request. |
  | A slow disk never completes a recovery | Only a leader reverts it, and the wait happens once |

- **Cost:** A recovery that takes over 1 s takes 2 s more. A revert writes one more snapshot, and the replica stays stopped until its disk allows that. No layout or message has changed.
- **Test:** `a_written_recovery_is_reverted_if_its_majority_has_returned` and `a_reverted_recovery_is_pending_until_its_snapshot_is_replaced_and_leaves_a_voter`.
  Without the fix, both fail with the checker's violation of `replica equality` at index 5 of shard 0.

## Open: a restart, or a node that hears no leader

A node that stops between the rename and the revert completes the recovery at its start. So does one that is cut off from the returned majority, which is [the case of a partition](K5-recoveries-ordered-by-clock.md).
The shard stops if the majority has committed events since the command. Otherwise its history is only retained.

The start finds a recovery's snapshot and a WAL that ends before it. It finds the same after a power loss just after the node's answer, where it [must complete the recovery](recovery-not-durable.md).

| Option | Verdict |
|---|---|
| Keep the former snapshot as a hard link, and restore it at a start unless the new epoch has logged anything | Tried. Neither known issue below rewound its shard any more. But `a_recovery_survives_a_power_loss_at_the_moment_of_its_answer` failed with no leader, and so did the test of an interrupted recovery outside the placement. The answer could wait for the WAL. The new epoch could not, or that write would be the one that hangs unseen, so a crash would undo a recovery that has already fenced replicas and published a map. It also adds a file to the stored layout. Not merged. |
| Make a second write the commit point, and show the recovery only after it | Not tried. That write can hang in the same way. |
| Record the abort in the WAL | Not tried. It needs a write to the disk that hangs, and the former state is gone. |
| At a start, listen for a leader, and rebuild the replica like a wiped one | Not tried. A new id makes that safe for votes. But the start cannot tell a returned majority from the leader of a `rewound` shard, and would drop the copy that the operator chose. |
| The majority stops for any missing event | Not tried. It would stop every recovery whose lost nodes return with their disks, which is the documented procedure. |

Expected to fail: `known_issue_a_restart_completes_a_recovery_that_was_about_to_be_reverted` and `known_issue_a_written_recovery_rewinds_a_shard_whose_majority_has_returned`.
