# O7. A closure did not count a restored sweep

Found by a model tester of the operator's tools.

**Symptom.** After `recover-shard`, a closure was `closed` with `swept` 0, although its target had the money.

**Cause.** `restore_debit` did not update the closure.

**Fix.** A restored debit of a closing account to its target counts as a sweep, unless it ends a hold.

**Cost.** None.

**Test.** `a_closure_counts_a_restored_sweep_but_no_restored_capture` in the ledger's tests.
