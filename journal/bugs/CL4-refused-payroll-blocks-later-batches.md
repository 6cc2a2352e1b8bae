# CL4: a run that the memory limit refused left chunks that blocked the next batch

**Found by.** A model tester of the clients.

**How it showed.** An underfunded payer ran 2 million rows with `--allow-partial`, and got exit code 2. Its next, funded batch was refused too, while `payroll list` was empty.

**Cause.** The limit was checked chunk by chunk, and the chunks of a file that is never accepted stay for a day.

**Fix.** Before it stores several chunks, the client asks with `CheckMemory` whether the whole file and its record fit. A chunk that is already stored no longer counts
twice against the limit, so an interrupted upload can be repeated.

**Options.** Deleting the chunks needs a new kind of log entry, and would break a concurrent run of the same file.

**Cost.** A new request, and one more round trip for a file of several chunks. No stored layout changes. The check reserves nothing: a run that is killed during its upload, or
loses the room to a concurrent one, still leaves its chunks for a day. A rerun of that file reuses them.

**Test.** `a_file_beyond_the_memory_limit_stores_no_chunk` in `crates/cli/tests/payroll_batches.rs`.
