# TO3. After a stop during a replica move, `resume-shard` refused, and `recover-shard` lost a confirmed transfer

- **Found by:** a model tester of the operator's tools. The simulator then showed the loss, which the tester had suspected.
- **Showed as:** `resume-shard` refused complete copies of every replica. A recovery from the former leader omitted a confirmed transfer that a majority had stored.
- **Cause:** The survey counted only voters that reported the same `voter_ids`. Those are empty in a joint configuration, and differ until every replica has applied a change. CO2 had fixed this for elections only.
- **Fix:** The survey takes the newest voter sets that any replica has applied, and counts their logs by replica id. A resume needs a complete log of every voter of both sets. A recovery keeps what a majority of either set stored in the last term, if a majority of the incoming voters ended in that term.
- **Options:** A majority of both sets would miss entries that the leader committed just before or after the joint configuration. A majority of the outgoing voters alone could revive a transfer that a later leader has cancelled.
- **Cost:** None. `resume-shard` still refuses if the outgoing voter of an unfinished change is lost.
- **Test:** `complete_copies_resume_without_loss_at_every_step_of_a_replica_move`, `a_recovery_during_a_replica_move_keeps_the_entries_of_a_majority`, and two unit tests of the survey.
