# LS2, LS3, LS27: a later row spent the funds of an earlier one

- **Found by** a model tester.
- **Showed as** rows that stayed `withheld` although the list was complete and in order.
- **Cause.** `resend` queued a transaction only under its first payer (LS2), completed a partly restored capture after everything else (LS3), and passed over a payment that waited for a lost void (LS27).
- **Fix.** The ledger keeps what the earlier unpaid rows of every payer need. See [the design](../resend-order.md).
- **Cost.** A payer's rows must be in their order.
- **Test.** `a_later_row_leaves_the_funds_of_a_payment_that_waits_for_a_void` and `resend::histories` in the command line's tests, and `a_row_leaves_what_the_earlier_unpaid_rows_need` in the ledger's.
