# A delayed copy of a refused commit paid after a top-up

**Found by.** A model that read the fix of delayed payroll writes.

**How it showed.** A commit got 409 for lack of funds. Its copy arrived after a top-up, with a revision that was still current, and paid.

**Cause.** A refusal stored nothing.

**Fix.** Before the node answers, the shard advances the draft's commit revision and changes its version, which also fails a copy that is past its checks. If a
copy has started a run first, the answer is that run. A resend still gets the problems, while they last.

**Cost.** One write per refused commit, from cluster version 9 on. A caller must read the revision again before its next commit, as the clients do.

**Test.** The two tests `a_delayed_copy_of_a_refused_*` in `crates/cli/tests/cli/http/payrolls/outcomes.rs`, and
`a_refused_commit_fails_the_start_of_its_concurrent_copy_but_no_correction` in `crates/ledger/tests/ledger/payroll/runs/outcomes.rs`.

**A regression (VP8).** A model tester found that the resend of a refused commit with `retry_rejected` got 200, because a committed draft's later revision passed for a
successful commit. Such a resend now checks the rows too. The test is `a_delayed_copy_of_a_refused_retry_keeps_the_row_rejected`. The resend of a refused commit of a
payroll that a revocation has cancelled still gets 200 with its true state.
