# O5. A recovery created money by restoring a debit before the capture that funded it

Found by a model tester of the operator's tools.

**Symptom.** A payer spent what a partial capture had released, to another shard than the merchant's. The recovery account paid that amount, although nothing was lost.

**Cause.** Debits were restored peer by peer, and each shortfall was paid at once.

**Fix.** The leader waits until it knows the missing debits of every pair. A pair stops at an unfunded debit while a partial capture of its payer is still missing. If every pair has stopped, the hold is released as voided, and its restored payment later makes it `captured`, as after an expiry.

**Options.** Paying shortfalls only at the end needs negative balances in between, which statements cannot show. Funded debits first is not enough: a later debit can take the funds of an earlier one that precedes the capture in its pair. Receipts have no time, so the true order is unknown.

**Cost.** Debits are restored only once every peer has answered, which reopening needs anyway. Each entry scans the missing debits and the open holds. In the rare last case the feed has `hold_voided` before the payment. `RecoveryStep::ReleaseHolds` is new in the log.

**Test.** `a_recovery_restores_a_partial_capture_before_the_debit_that_it_funded` and `a_recovery_releases_a_hold_whose_capture_follows_an_unfunded_debit` in the ledger's tests.
