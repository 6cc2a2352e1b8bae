# VL1: the resumption of an interrupted `--retry-rejected` skipped the repeat guard

**Found by** a model tester of the clients, on real nodes.

**Symptom.** A retry of 60 rejected rows was interrupted after 36. The other 24 still showed as `rejected`, and another batch paid them. The next retry paid them again, with no flag.

**Cause.** The first retry had recorded a [digest of the rows' next ids](UP3-new-references-skip-repeat-guard.md), so the second counted as a resumption, which is not compared.

**Fix.** For a resumption, the shard reports the payer's revision from when the batch was last opened. A run that retries rows compares them with the batches that were opened after it.

**Options.** Comparing every retry with all batches would refuse the resumption of one that was started with `--allow-same-content`. Comparing every resumption with the later batches
would refuse a first run whose last pending row happens to match, although that row shows as `pending`, and nobody had a reason to replace it.

**Risks.** The comparison only refuses, so it pays nothing more. A batch that opens between it and the opening is not compared, which equals one that opens just after the retry has resumed.

**Cost.** One more read for such a run, and `--allow-same-content` if the match is meant. No layout changes. A leader of an earlier version reports the current revision, so nothing is compared.

**Test.** `an_interrupted_retry_is_compared_with_later_batches` in `crates/cli/tests/retried_rows/mod.rs`.
Without the fix, the second retry pays all three rows again. The tester's script now pays nobody twice.
