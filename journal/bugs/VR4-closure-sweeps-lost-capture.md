# VR4: a closure sweeps the funds of a lost capture (open)

**Found by** a model tester. An account is closing with an open hold when a backup is taken. The hold is captured, the cluster is lost, and it is restored after the
hold's expiry. `resend` cannot pay the confirmed capture, and the sweep target keeps the payee's money. The total is unchanged. By the code, a recovery does the same.

**Cause.** `expire_holds` and `plan_sweeps` resume as soon as the phase is `Open`, which is before `resend` can run. The account is then empty and closed.

**Options.** They were compared by reading the code, and none was built.

| Option | Objection |
|---|---|
| Lend to the closed payer | Nothing repays it, so it creates money. |
| Pay the capture from the sweep target | The target may be on another shard, and may have spent the funds. |
| Stop all sweeps until payroll is released | Closures that are repeated after the resend would wait, as would all on a cluster whose operator never releases payroll. |
| Stop only the sweeps of closures that had an open hold at the loss | Proposed |

**Proposal.** The step that reopens the shard marks each unfinished closure that has an open hold. Holds still expire, but `find_sweep_blocker` reports a new blocker
for a marked account, so it stays `closing` with its funds. `Resend` pays a capture of such an account from its available balance, as it does for an open one.
An admin's release clears the marks. That needs replicated state, a `SweepBlocker` in every client, and a cluster version.

**Workaround.** Pay the payee from the sweep target under a new id.

**Test.** `resend::unlisted_debits::known_issue_a_restored_closure_sweeps_the_expired_hold_of_a_lost_capture`.
