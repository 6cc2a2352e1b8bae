# UR4. A repeated `recover-shard` exited with 1 beside a recovery that later rewound the shard

- **Found by:** a model tester of the fix of [UO1](UO1-pending-recovery-rewinds-later.md). The bug is older.
- **Showed as:** The survivor's disk hung in the snapshot's rename, or in the sync after it. The lost nodes returned, and the repeated command said `every shard has a leader`. When the disk resumed, 20 of 20 credited payments were gone.
- **Cause:** A replica with a pending recovery reported the same status as one that is being rebuilt.
- **Fix:** Until its recovery is completed or certain to abort, the replica reports a `vote_floor` that no candidate reaches. That is true for older commands too, and changes no message's layout, as a new role would. `recover-shard` and `resume-shard` name the node and exit with 4, unless they get that recovery's outcome or recover the shard anew.
- **How the fix could do harm:** It changes no plan. A dry run beside a pending recovery exits with 4 instead of 1.
- **Open:** The shard is still rewound. A rename that has begun cannot be withdrawn, since a start completes the recovery from that file, and the node may have answered by then. No other design was tried. A command that does not reach the node cannot see the recovery, and `status` does not name it.
- **Test:** `a_refusal_does_not_hide_a_pending_recovery`, the status in `aborted_recoveries.rs`, and `known_issue_a_written_recovery_rewinds_a_shard_whose_majority_has_returned`.
