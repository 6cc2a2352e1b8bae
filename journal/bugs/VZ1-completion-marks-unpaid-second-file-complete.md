# VZ1: one file's completion left a batch `complete` whose second file was mostly unpaid

- **Found by:** a model tester of payroll, on real nodes. It is a regression from the fix of [VP2](VP2-rerun-with-pending-rows-leaves-batch-incomplete.md).
- **Showed as:** Two overlapping runs with `--allow-repeated-payee` paid the same 60 payees and amounts under other references. The second was interrupted, but the batch
  was `complete` with about 50 unpaid rows. Two days later, the resumption needed `--reopen`, and its refusal suggested a new batch name, which would pay the paid rows again.
- **Cause:** The leader completed the batch's current file if it had the payees and amounts of the completed one.
- **Fix:** It does so only if the batch has paid exactly as many rows as that file has.
- **Risk:** A completion pays nothing, and the change only withholds some. A file's completion of its own digest is unchanged. The tests of VP2 check that a retry still completes its batch.
- **Cost:** VP2 returns for a batch that has also paid rows which the retried file does not list. It stays `incomplete` until that file is run again.
- **Open:** A second file is still marked `complete` if it has opened the batch, but none of its payments is applied when the first file's completion is planned.
  The leader cannot tell it from VP2's rerun, since the second half of a digest covers the ids, which both change. A digest of the references would change the stored layout, and was not tried.
- **Real nodes:** With the fix, the tester's scripts for this bug, VP2 and VL2 each passed 2 of 2 times.
- **Tests:** `a_completion_does_not_apply_to_a_second_file_that_has_paid_rows_of_its_own` in `crates/ledger/tests/ledger/payroll.rs` failed without the fix, with `the second file is complete`.
  `known_issue_a_completion_applies_to_a_second_file_that_has_paid_nothing` shows the rest, and
  `known_issue_a_rerun_during_a_retry_leaves_a_batch_with_other_paid_rows_incomplete` the cost.
