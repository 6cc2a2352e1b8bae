# N65: an interrupted run panicked and left an empty results file

**Found by.** A model tester of the clients.

**How it showed.** Ctrl-C on a pipeline with `tee` gave exit code 101 or 141. `SIGTERM` during the check wrote no results.

**Cause.** `eprintln!` panics on a closed pipe, the file was truncated at the start, and the handlers were installed only for the
payments.

**Fix.** Notices ignore write errors, 130 outranks an output error, and the handlers are installed once the file is read. A signal
during the check writes the results. One during the lookup waits for it.

**Cost.** The first Ctrl-C waits for the lookup of the rows.

**Test.** `a_run_whose_output_is_closed_replaces_its_results_file_when_it_is_interrupted` in
`crates/cli/tests/payroll_batches.rs`.
`a_run_that_is_terminated_during_its_check_writes_its_results` is beside it.
