# A recovery paid a transfer that was never saved

Found by a model tester of the clients' records, on real nodes.

**Symptom.** A leader logged a transfer alone and stopped. The other two replicas confirmed its cancel, and the client paid again
under a new id. Both were then lost, `recover-shard` used the old leader, and the payee received both payments.

**Cause.** A recovery took the survivor's whole log as committed.

**Fix.** It continues from the last entry that a reached replica knows to be committed, or that a majority holds. A follower also keeps
what it received from the last known leader, since the two are a majority. The rest is retained, and `retained show` lists it.

| Option | Verdict |
|---|---|
| Drop an entry only if a peer shard holds another receipt at its sequence | Misses transfers within the shard, and cancels that no payment followed |
| Drop everything after the known commit | My first version. Two existing tests showed a follower losing the last confirmed batch before a kill. |
| Keep everything unless a later term is known | A paused leader that alone survives knows of none |

**Cost.** A surviving leader that was killed loses what it confirmed in the last 0.2 s, before it had stored the commit index. Its disk then
has the same bytes as in this bug. Those transfers follow the report's cursor, so the resend pays them. To bound that time, an idle leader now
syncs its commit index after any event, not only while it has receipts to deliver.

**What remains.** A leader sends an entry while it writes it. If it dies before that write, its follower stops too, the leader and the third
replica elect again, both are lost, and no reached node has heard of that election, the follower's entry is still executed.

**Test.** `a_recovery_retains_an_uncommitted_transfer_and_does_not_pay_it`, in the simulator. Expected to fail:
`known_issue_a_recovery_from_a_killed_leader_loses_what_it_has_just_confirmed` and
`known_issue_a_recovery_from_a_follower_that_missed_an_election_pays_an_uncommitted_transfer`.
