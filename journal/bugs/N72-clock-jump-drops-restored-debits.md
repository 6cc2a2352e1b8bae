# N72: a clock jump dropped the guard on restored debits

**Found by.** A model tester of payments.

**How it showed.** After a recovery and a jump of 8 days, a second export with other references paid the restored rows again.

**Cause.** Restored debits expired by one leader's wall clock.

**Fix.** The cutoffs of [N29](N29-clock-jump-ends-repeat-guard.md).

**Cost.** As for N29.

**Test.** `a_clock_jump_expires_no_restored_debit` in `crates/ledger/tests/ledger/payroll.rs`.
