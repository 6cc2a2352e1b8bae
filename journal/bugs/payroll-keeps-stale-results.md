# A payroll that failed in its guards kept an earlier `--results` file

**Found by** a model tester of the clients, by reading the code.

**Symptom.** `run` and `check` exited with 4 while a shard was down, and the file still had another run's results.

**Cause.** The error returned before the file was written.

**Fix.** Both write the rows that they have looked up, and then return the error.

**Options.** A command that fails before its lookup still leaves the file: it has no results, and the earlier ids may be the only record for `resend`.

**Risks and cost.** The file is replaced as after a refusal. A failed write is printed, and does not change the exit code.

**Test.** `a_command_that_fails_in_its_guards_replaces_the_results_file` in `crates/cli/tests/payroll.rs`.
