# N64: two unfinished batches blocked each other after a recovery

**Found by.** A model tester of recorded histories.

**How it showed.** Each run was refused because of the other batch's restored debit.

**Cause.** A batch claimed its restored debits only after it had passed the guards.

**Fix.** `run` claims them first. It records only the paid rows as the batch's content, so the pending ones are still compared
later. The test then showed a second block: the search for retyped rows of 0.1.0 counted the other batch's debit. It now leaves
out debits that another batch has claimed.

**Options.** Opening the batch with the whole file would make the next run count as resumed, and skip the comparison with other
batches.

**Cost.** The first of two such batches is still refused once, and a refused run can record its batch.

**Test.** `two_unfinished_batches_both_finish_after_a_recovery` in `crates/cli/tests/payroll_batches.rs`.
