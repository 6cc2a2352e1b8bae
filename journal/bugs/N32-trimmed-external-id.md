# N32: a payroll paid another account when an external id ended in a space

**Found by.** A model tester of the public interfaces.

**How it showed.** The cell `"ann "` paid the account `ann`, although `ann ` existed.

**Cause.** Every cell was trimmed, and the lookalike guard never saw the original.

**Fix.** The parser keeps the exact cell. If accounts exist with and without the white space, the row is refused; if only the
exact one does, it is paid. `account create --file` refuses the trimmed form of an existing id. The search for the same mistake
found that `check --results` filled in the account of an ambiguous id, so running that file bypassed the guard, also for `123`
beside `00123`. It now leaves the account empty.

**Options.** Always paying the exact text would let someone who registers `ann ` take the pay of a file with a stray space.
Refusing all quoted white space would reject padded exports.

**Cost.** Up to three more lookups for each padded cell. `status --results` omits the account of pending rows with numeric or
non-ASCII external ids.

**Test.** `an_external_id_with_white_space_pays_its_own_account_or_nobody` and
`the_results_file_does_not_settle_an_ambiguous_external_id` in `crates/cli/tests/payroll_batches.rs`.
