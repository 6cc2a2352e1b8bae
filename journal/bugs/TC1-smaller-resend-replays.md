# TC1: a resend with the amount that the last source had paid got a replay

- **Found by** a model tester.
- **Symptom.** A posting of 100 was paid as 60 and 40. A resend with the amount 40 was `credited` and `replayed`.
- **Cause.** The comparison skipped the partial payment, and took the last one for a whole posting.
- **Fix.** [Request digests](../request-digests.md) catch it for new records. Those of 0.4.0 and an admin's `resend` have none, so the payment that follows an unmatched partial one of its leg now matches nothing.
  Refusing every id with any other payment would be simpler, but an unnoticed rewind can leave two paid transactions under one id, and each must replay.
- **Cost.** None.
- **Test.** `a_resend_with_the_amount_that_the_last_source_has_paid_conflicts`, in `crates/ledger/tests/ledger/transactions/final_outcomes.rs`.
