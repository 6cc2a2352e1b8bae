# KA25: `resend` withheld a payment and its refund that could only fund each other

- **Found by** a model tester, as [UL8](UL8-resend-withholds-payment-and-refund.md).
- **Cause.** A restored debit had taken the funds of the lost rows before it.
- **Fix.** The first row borrows them from the recovery account, and the later rows repay that debt. See [the design](../resend-order.md#restored-debits).
- **Cost.** From cluster version 9, a `shortfall` can precede a resent payment, and its entry is a barrier.
- **Test.** `resend_pays_a_payment_and_its_refund_after_a_restored_debit` and `resend::histories` in the command line's tests, and the tests of loans in the ledger's `resend` module.
