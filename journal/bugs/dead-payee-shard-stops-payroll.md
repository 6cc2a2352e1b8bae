# A dead payee shard stops a payroll run

**Found by.** A model that listed the documents' limits, as [L26](../limits-0.3.0.md).

**How it shows.** With one payee on a shard that has no majority, `payroll run` exits with 4 and pays no row, although a dead destination
should delay only its own rows.

**Cause.** `Payroll::find_problems` reads the status of every pending payee, and fails if any shard does not answer.

**Fix.** None. `--allow-partial` skips that read, but also the check of funds.

**Options.** Skipping the payees of a silent shard would start a run that an unknown or closed payee should have stopped. A flag for that
alone would be a new option.

**Test.** `known_issue_a_dead_payee_shard_stops_the_whole_run` in `crates/cli/tests/payroll.rs`.
