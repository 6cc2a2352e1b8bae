# VP1: another opening of its batch hid later batches from an interrupted retry

**Found by** a model tester of payroll, on real nodes, as the remainder of [VL1](VL1-interrupted-retry-skips-repeat-guard.md).

**Symptom.** A retry was interrupted, another batch paid its unsent rows, and a plain run of the first batch paid a late joiner. The resumed retry then paid those rows again, with no flag.

**Cause.** The resumption was compared with the batches after its file's revision. Every opening of a batch raises the revision of all its files, without comparing their rejected rows.

**Fix.** The leader lowers the reported revision below that of every other batch with a file that was stored no earlier than the retry's. A resumption does not store its file again.
`claim_restored_debits` stores only the paid rows, under another digest unless no row is left to pay.

**Options.** A second revision for each file changes the stored layout. Comparing with all batches would refuse the resumption of a retry that was started with `--allow-same-content`.
Counting only strictly later files would pay twice while the shard's clock stands still, as it does after a leader whose clock was ahead.

**Risks.** The revision only falls, so the change only refuses more. A batch that stored its file before the retry did, but opened after it, is still missed after another opening.
That is a concurrent run, whose file was written before the retry started.

**Cost.** A match with a later batch needs `--allow-same-content` at every resumption. While the shard's clock stands still, so does a match with an earlier one. Replicas apply entries as before.

**Test.** `an_opening_of_its_own_batch_does_not_hide_later_batches_from_an_interrupted_retry` in `crates/cli/tests/retried_rows/mod.rs`. Without the fix, the retry exits with 0 and prints `3 paid now`.
`an_interrupted_retry_is_resumed_without_its_override` now waits for the shard's clock to advance, so its two files never have the same time.
The ledger's `known_issue_another_opening_hides_a_batch_that_stored_its_file_before_a_retry` shows the concurrent run.
