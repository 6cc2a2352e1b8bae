# N77: a delayed opening reverted a completed batch

**Found by.** A model tester of payments.

**How it showed.** The `Open` request of a run that had timed out replaced the content of a batch that was since completed, which
disabled the `--reopen` guard.

**Cause.** `Open` had no precondition.

**Fix.** It names the version of the record that the client read, which is derived from the batch's digests and its completion.
Other content replaces only that version. A live client reads the new version from the refusal and repeats.

**Options.** The count of paid rows as the precondition would starve a run beside one that is paying. The payer's revision does
not change at completion.

**Cost.** One more round trip for concurrent runs with different files.

**Test.** `a_delayed_opening_does_not_replace_a_later_file_or_completion` in `crates/ledger/tests/ledger/payroll.rs`.
