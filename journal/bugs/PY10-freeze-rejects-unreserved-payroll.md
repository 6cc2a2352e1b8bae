# PY10: a freeze rejected an unreserved payroll for good

**Found by.** A model tester.

**How it showed.** A payer was frozen for seconds around `execute_at`, and every row of a payroll with `allow_partial` was rejected.

**Cause.** Only a reserved row turned `account_frozen` into a wait.

**Fix.** Every row of a run waits.

**Cost.** `payroll run --allow-partial` for a frozen payer ends at its stall timeout, instead of at once.

**Test.** `a_freeze_delays_the_rows_of_a_payroll_without_a_reservation` in `crates/cli/tests/cli/http/payrolls/outcomes.rs`.
