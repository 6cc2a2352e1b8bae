# VP2: a rerun with a pending row during a retry left the paid batch `incomplete`

**Found by** a model tester of payroll, on real nodes, as the remainder of [VL2](VL2-rerun-during-retry-leaves-batch-incomplete.md).

**Symptom.** All 41 rows were paid, but the batch was `incomplete`, so a file could extend it two days later without `--reopen`.

**Cause.** The rerun opened the batch with the same payments under other ids. If that came before the retry's completion, the completion named an old digest and was ignored.
If it came after, it undid the completion. The rerun has rejected rows, so it completes nothing.

**Fix.** The leader proposes a completion with the batch's current digest if that has the same payees and amounts. A run with failed rows whose opening finds that
a concurrent run has completed its payees and amounts completes the batch again.

**Options.** Comparing half of the digest in `BatchRecord::complete` would make replicas of two versions differ.

**Risks.** A completion pays nothing, and only makes `--reopen` necessary. A different file must not be completed, which the second test checks.
A concurrent run that pays the same payees and amounts again under new references was marked complete, which [VZ1](VZ1-completion-marks-unpaid-second-file-complete.md) narrows.
Since then, the leader substitutes no digest in a batch that has also paid other rows. A rerun that dies between its opening and its completion
leaves the batch `incomplete` until the next run.

**Cost.** One more read and one more write for a run that loses this race.

**Tests.** `a_retry_completes_its_batch_after_a_rerun_with_a_pending_row_has_opened_it` and
`a_rerun_that_opens_after_a_concurrent_retry_keeps_the_batch_complete_only_for_its_payments` in `crates/cli/tests/retried_rows/mod.rs`. Without the fix, both read `"incomplete"` instead of `"complete"`.
