# The recovery survey ignored the votes of compared copies and of logs with a gap

- **Found by:** a model tester of the core, as a lead.
- **Showed as:** `recover-shard` offered to recover a shard with one intact replica and one compared copy, which then elected a leader. The simulator showed the same for a log with a gap.
- **Cause:** The survey counted only the votes of intact replicas. A compared copy votes for any log that reaches the best one of its comparison, and a replica with a gap votes as it would have with its whole log.
- **Fix:** `LogEnd` has that position as `vote_floor`, and the survey counts votes by it.
- **Options:** Counting every such replica would refuse indefinitely when the intact log is below the floor, as in [CO2](CO2-joint-configuration-refuses-recovery.md).
- **Limit:** The survey does not predict a log repair. A shard that can elect only after its replicas have exchanged entries counts as stopped until they have.
- **Cost:** One more field in `LogEnd`, within the unreleased protocol `bursa/3`.
- **Test:** `a_compared_copy_completes_a_majority_that_needs_no_recovery`, `a_replica_with_a_log_gap_completes_a_majority_that_needs_no_recovery`, `a_copy_completes_a_majority_only_for_a_log_that_reaches_its_vote_floor`. The tests that end in `does_not_elect` now also require that a recovery is allowed.
  `known_issue_a_shard_counts_as_stopped_until_its_logs_are_repaired` shows the limit.
