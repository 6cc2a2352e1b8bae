# N21: exit code 2 after paying, if the result could not be written

**Found by** a model tester of the clients.

**How it showed.** `bursa transfer --json > /dev/full` paid and exited with 2.

**Cause.** Every error that was not the client's counted as bad input.

**Fix.** All client commands share one `WriteLog`. Once it has a write, an I/O error or a revoked token exits with 4.

**Options.** Handling it where a transfer is printed would miss holds, freezes, tokens and payroll.

**Cost.** None.

**Test.** `a_command_that_cannot_print_its_result_exits_as_unknown` in `crates/cli/tests/outcomes.rs`.
