# UP3: new references for rejected rows skipped the repeat guard

**Found by** a model tester of the payroll fixes.

**Symptom.** Five rows were rejected in their file's first run, and another batch paid them. The file with new references for them paid them again, with no flag.

**Cause.** A recorded digest exempts a run from the comparison, and it ignored the rows' ids. [UL4](UL4-retry-skips-repeat-guard.md) had patched three ways to get new ids, and missed this one.

**Fix.** The second half of the digest covers each row's id, payee and amount. An id that is pending now was pending, and so compared, when its digest was recorded.
That replaces UL4's derived digest, its rule for retries and the shard's rule for `compared_revision`. The first half is unchanged, and still finds a batch of 0.2.0 that has no stored rows.

**Options.** Comparing every run, or every run with the batches opened since, refuses the resumption of an interrupted run. A batch's record does not count its rejections.

**Risks.** It could refuse a resumption, if the ids changed without a retry. The likeliest cases are tested: a row that is rejected meanwhile, and an interrupted retry.

**Cost.** No layout changes. Each run hashes each row once more, and each retry stores the file's rows again for a day. A run that an earlier version started
is compared once more, so it needs `--allow-same-content` if it repeats another recent batch. `payroll show` prints other digests.

**Test.** `new_references_for_rows_that_their_first_run_rejected_are_compared` and `an_interrupted_retry_is_resumed_without_its_override` in `crates/cli/tests/retried_rows/mod.rs`.
Without the ids in the digest, the first fails because the run exits with 0 and `F-1` to `F-3` are `credited`, and with UL4's rule for retries back the second fails with `have the same payees and amounts as batch "bonus"`.
