# PY8: the payroll of a revoked token was paid

**Found by.** A model tester. It was on record as KB5.

**How it showed.** A leaked token scheduled a payroll of the whole balance. `token revoke` exited with 0 without naming it, and the shard paid it.

**Cause.** A run stored no token, and the leader submits its rows itself.

**Fix.** The shard stores the token's digest with each unfinished run, and cancels the run once its committed map revokes that token. It confirms the revocation
only afterwards. `token revoke` lists the cancelled payrolls, and a commit with a valid token resumes one.

**Cost.** A snapshot section and a cancel cause in cluster version 9. Rotating a token cancels its scheduled payrolls. A run that started before that version
has no token, and is not stopped.

**Test.** `a_revocation_stops_the_payrolls_of_its_token_until_another_commits_them` in `crates/cli/tests/cli/http/payrolls/outcomes.rs`, and
`a_snapshot_has_the_token_of_each_unfinished_run` in `crates/ledger/tests/ledger/payroll/runs/outcomes.rs`.
