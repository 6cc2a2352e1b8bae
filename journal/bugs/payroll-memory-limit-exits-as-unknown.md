# A payroll beyond its memory limit exited with 4

**Found by.** A model tester of payroll.

**How it showed.** An unfunded payer ran 2 million rows. Each run exited with 4, which asks for a repetition, instead of 2.

**Cause.** Any bad-input error after a write exits with 4, and the chunks that were stored before the limit counted as writes.

**Fix.** `Operation::is_write` excludes `StoreChunk`, since no client reads a chunk until its batch is opened with it. The request still needs a
write scope. A run that has recorded the batch before it reaches the limit has changed something, and still exits with 4.

**Cost.** None.

**Test.** `a_run_that_exceeds_the_memory_limit_exits_as_bad_input` in `crates/cli/tests/payroll_batches.rs`.
