# N66: concurrent runs corrupted their results file

**Found by.** A model tester of the clients.

**How it showed.** The file had the rows of one run and the tail of another's.

**Cause.** Each run truncated the file at its start, and wrote from offset 0 at its end.

**Fix.** The results go to a temporary file in the same directory, which is renamed. Pipes and devices are still written directly.

**Options.** A lock would not help a run that dies while it writes.

**Cost.** The directory must be writable.

**Test.** `a_run_whose_output_is_closed_replaces_its_results_file_when_it_is_interrupted` in
`crates/cli/tests/payroll_batches.rs`.
