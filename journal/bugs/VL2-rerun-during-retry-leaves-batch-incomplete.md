# VL2: a plain rerun during `--retry-rejected` left the paid batch `incomplete`

**Found by** a model tester of the clients, on real nodes. 0.2.0 did not have it.

**Symptom.** While a retry paid 40,000 rows, the plain command was repeated. All rows were paid, but the batch stayed `incomplete`, so a later file could extend it without `--reopen`.

**Cause.** The rerun read the batch's record, and then its rows. It took those that the retry had paid in between for payments that the record lacked, and opened the batch with its own digest.
The retry's completion then named another digest, and was ignored.

**Fix.** A run that has failed rows and no pending ones reads the record again before it opens the batch. One that has just claimed restored debits does not, since its own claim has changed the count.

**Options.** Completing a batch by the first half of its digest changes how replicas apply an entry, so two versions would differ. It would also leave the rerun's opening in place.

**Risks.** The run pays nothing in either case. It skips the opening only if the record counts at least as many payments as its file, as a run that started later would.

**Cost.** One more read in that case.

**Test.** `a_rerun_does_not_open_its_batch_for_rows_that_a_concurrent_retry_has_paid` in `crates/payroll/tests/mock_shard.rs`.
Without the fix, the run sends an opening. The tester's script now ends with a complete batch.
