# VR4: a closure swept the funds of a lost capture

**Found by** a model tester. An account was closing with an open hold when a backup was taken. The hold was captured, the cluster was lost, and it was restored after the
hold's expiry. `resend` could not pay the confirmed capture, and the sweep target kept the payee's money.

**Cause.** Sweeps resumed as soon as the shard was open, which is before `resend` can run. Reading the code gave two more losses of that cause:
the local leg of a capture whose cross-shard leg was restored, and a seizure whose funds a repeated void had freed.

**Options.** Only the last was built.

| Option | Objection |
|---|---|
| Lend to the closed payer | Nothing repays it, so it creates money. |
| Pay the capture from the sweep target | It debits a third party on the word of a list, and the payer's id stays unpaid. |
| Let no hold of a closing account expire until the release | Needs no state, but misses the other two losses, and a client's late capture has no true answer. |
| Stop all sweeps until the release | Closures that are repeated after the resend would wait too. |
| Pause only the closures with an open hold | Misses a seizure of funds that were frozen, or were waiting for a window. |
| **Pause every closure that the recovery finds unfinished** | Chosen |

**Fix.** A paused closure reads `blocked_by: awaiting_resend`. Its holds still expire, and it completes once it is empty. `Resend` may debit it. `release-payroll` resumes every closure of its shard.

The release alone would be too late, because the sweep target's own rows may have spent a lost sweep. So `resend` resumes a closure that has no unpaid row, if the list has rows of that
account or its target lacks funds. It leaves the others, whose rows may be in another list. The request names the shard's recovery count, so a delayed copy resumes nothing after a further recovery.

**Cost.** After any recovery, also a lossless one, the funds of closing accounts wait for `resend` or the release. `resend` makes one more request per shard. From cluster version 9, there is a
snapshot section, a closure step and the operation `ResumeSweeps`.

**Not covered.** A shard that is recovered or restored at version 8, as from a backup of 0.4.0, has no place for the marks.

**Tests.** `resend::paused_closures` in the command line's tests, and `closures::recoveries` in the ledger's, which has the expected failure for version 8. `resend::histories` now closes accounts with open holds.
