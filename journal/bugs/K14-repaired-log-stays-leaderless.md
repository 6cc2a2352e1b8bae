# A repaired log did not apply its membership changes

Found by the simulator, as seed 2055057 at `df2bedf`: the only failure of 100,080 seeds.

**Symptom.** All three WALs were damaged just after a replica had been replaced. Every committed entry had an intact copy, but the shard never
elected a leader.

**Cause.** The only replica with a snapshot had lost two uncommitted entries at the end of its log, and had an earlier gap. Its peers filled that gap,
but a partial repair committed nothing. A replica gives up a lost end only if all its voters lack it, and only with no unapplied membership change.
The change stayed unapplied for good. A recovery would also have taken the repaired entries as uncommitted.

**Fix.** A partial repair that ends in the term of the promised log is a prefix of it, and so takes its commit index. Computing the voters from
the unapplied entries would have needed a second implementation of membership changes, and the replica would still have campaigned among the old voters.

**What remains.** If every entry of the last term is lost, the repair may be of a superseded branch and commits nothing. The shard then waits for `recover-shard`.

**Test.** `a_repaired_log_with_membership_changes_gives_up_its_uncommitted_end`, in the simulator. Expected to fail:
`known_issue_damaged_logs_that_all_lack_their_last_term_elect_no_leader`.
