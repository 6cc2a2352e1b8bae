# N22: `trace` called a missing transfer final

**Found by** a model tester of the clients.

**How it showed.** `trace` exited with 1 and "does not exist" for a transfer that waited for its destination and was then paid.

**Cause.** "No outcome yet" was reported as `NotFound`. `hold show` did the same.

**Fix.** Both exit with 4 and name the `cancel` command.

**Options.** Documenting the exception leaves scripts that trust code 1 paying twice.

**Cost.** A mistyped id also gives 4.

**Test.** `an_id_without_an_outcome_is_not_final` in `crates/cli/tests/outcomes.rs`.
