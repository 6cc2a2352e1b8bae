# A recovery silently replaced what another history confirmed after it

Known from the limits that 0.2.0 documented.

**Symptom.** A recovery that reached no member of a working majority, or that knew nothing of another recovery, won by its clock. What the loser confirmed
afterwards left the ledger with no operator involved, and the resend that follows a recovery had already run.

**Cause.** `--accept-data-loss` was taken to cover commits that did not exist yet.

**Fix.** A replica that the recovered history does not contain, and whose last event is later than the recovery, keeps its state and stops the shard as
`diverged`. The operator chooses with `--node`. It does so once per process, and not for a time in the future, since timestamps that stand still after a clock jump would otherwise stop every recovery.
Stopping for any missing event would stop each recovery whose lost nodes return with their disks, which is the documented procedure.

Two recoveries within 32 ms share an epoch. A test now shows that they stop the shard with both histories intact. A tie-break by node would
have made one of them lose silently instead.

**Cost.** One more outage and one more command, if the lost nodes were not stopped.

**What cannot be fixed.** Until they meet, both sides serve. The majority sees what it would see if the third replica had died, and must then go on. The recovered
replica sees what it would see if the other two were destroyed, and the command exists to go on in that case. No message passes between them, so neither can
tell. A witness on another shard helps only if it is reachable from both, and making each commit wait for one would put it on the path of every transfer. For the same reason
only clocks can say whether a commit followed the recovery. With wrong ones, the loser is retained and the shard does not stop.

Simulator seed 9303833 at `b5965d5` drew that case with two recoveries. Node 2 recovered four shards and was killed. Node 0, whose clock had jumped to 2064, could not know
of that and recovered them again. A clock beyond 2059 counts as zero, so its epochs were the lower ones, and node 2's histories replaced its own, which were retained. The checker
allowed this only if the loser completed first, and now [also in this order](../changed-checks.md#weaker-for-a-reason).

**The loss of two disks cannot be fixed either.** A transfer is confirmed once two replicas have it, so that one node may be down. If those two are destroyed and no other
shard took part, no byte of it exists. Waiting for all three would stop payments whenever one node fails. If it funded a payment that another shard has credited, then either that confirmed
credit is taken back, or a balance goes negative, or money is created. The recovery account does the last, and the audit reports it.

**Tests.** In the simulator: `a_majority_that_confirmed_transfers_after_a_recovery_stops_the_shard` and `two_recoveries_that_share_an_epoch_stop_the_shard`. Expected to fail:
`known_issue_a_majority_serves_until_it_hears_of_a_recovery`, `known_issue_a_majority_loses_to_a_recovery_whose_clock_is_ahead_without_stopping_the_shard`,
`known_issue_a_later_recovery_whose_clock_is_behind_loses_without_stopping_the_shard`,
`known_issue_the_loss_of_two_disks_loses_what_only_they_held` and
`known_issue_the_recovery_account_replaces_funds_that_two_lost_disks_held`.
