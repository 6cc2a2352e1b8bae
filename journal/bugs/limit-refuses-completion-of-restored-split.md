# A spending limit refused the rest of a confirmed split

- **Found by** a model, with the promise check's scenario `wallet-rewinds`.
- **Showed as** a confirmed split that stayed `incomplete` after a recovery had lost one leg, and later payments had used the payer's limit. `resend` got `limit_exceeded`.
- **Cause.** The lost postings were checked as a new payment.
- **Fix.** What a source is known to have paid counts toward its limit, but is not refused by it. The request's digest or an admin's list shows that amount.
  See [spending limits](../spending-limits.md#completing-a-restored-transaction).
- **Cost.** A period's usage can exceed the limit by the lost postings, as it can by restored debits. No format changes.
- **Remains.** A client's own resend needs room in the limit if the records have no digest, or for the part of a posting that another source may have paid. `resend` completes both.
  The second has an expected failure.
- **Test.** `transactions::limited_completions` in the ledger's tests.
