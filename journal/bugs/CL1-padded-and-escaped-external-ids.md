# CL1, CL2: padded and escaped external ids paid the wrong account

**Found by.** A model tester of the clients.

**How it showed.** With accounts `+4917` and ` +4917`, a file was refused as ambiguous, but its results file paid (CL1). The cell `'+4917` paid `+4917` although
`'+4917` existed, and `ann` with two spaces paid `ann` although `ann` with one existed (CL2). An external id that starts with a tab gave a results file that was refused.

**Cause.** White space was trimmed before the apostrophe was removed, so what followed the apostrophe was neither trimmed nor guarded. The guard looked up
no form with the apostrophe, and only all or none of each end's white space.

**Fix.** A cell's readings are its text with and without the apostrophe, each with any part of its white space. A cell whose readings name two accounts is ambiguous.
For a row whose payee is not settled, the results file has the source's exact cell, escaped once more. The reader removes that escape first, and so gets the same readings.

**Options.** Treating the results file's apostrophe like any other would pay `'+z` for an unknown `+z`. Refusing all cells with padding would refuse fixed-width exports.

**Cost.** One lookup per reading: one more for an escaped cell, `n` for `n` spaces at one end, and about their product for spaces at both ends. The limit of 128 bytes
on an id bounds the readings. A run keeps the padded and escaped cells in memory. `account create --file` trims `' +a` as it trims ` +a`.

**Test.** `a_cell_that_names_two_accounts_is_refused_also_through_its_results_file` and `a_results_file_names_the_same_account_as_an_escaped_or_padded_cell` in
`crates/cli/tests/payroll_batches.rs`.
