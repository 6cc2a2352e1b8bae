# PY9: Ctrl-C during a rerun's checks cancelled nothing

**Found by.** A model tester.

**How it showed.** The command exited with 130 and listed the rows as pending, while the run of a killed command went on to pay them.

**Cause.** Only the loop that follows a run cancelled it.

**Fix.** Every path that ends at the first signal cancels the batch's unfinished run, unless it commits a draft, and looks the pending rows up again. If that
fails or a second signal comes, the command says that the run may still pay.

**Cost.** An interrupted command waits for the payer's shard, until a second signal.

**Test.** `a_rerun_that_is_interrupted_before_it_pays_cancels_the_run_of_a_killed_command` in `crates/cli/tests/cli/payroll_batches/mod.rs`.
