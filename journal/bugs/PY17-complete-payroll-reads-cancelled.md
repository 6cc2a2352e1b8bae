# PY17: a complete payroll read `cancelled` after a week

**Found by.** A model tester.

**How it showed.** A payroll with one rejected row changed from `complete` to `cancelled`, and its rejected row was counted as cancelled.

**Cause.** The run expired, and the report guessed its state from the batch's record, which knows only the paid rows.

**Fix.** From cluster version 9 on, the expiry keeps the run's summary.

**Cost.** A batch counts as 1,600 bytes forever, instead of 600. A run that had expired before that version is still guessed from its record.

**Test.** `a_run_keeps_its_state_and_its_counts_after_its_rows_have_expired` in `crates/ledger/tests/ledger/payroll/runs/outcomes.rs`.
