# `resend` withheld a split's lost leg if its first payee had closed

- **Found by:** a model tester of the operator's tools, in a random run.
- **Showed as:** A recovery restored the first leg of a split, whose payee had since closed. `resend` printed `withheld account_closed` for ever, although the ledger would have paid the other leg.
- **Cause:** It checked the payees of the missing legs, and also `to`, which for a split repeats the first leg's payee.
- **Fix:** `to` counts only for a transfer without legs.
- **Cost:** None.
- **Test:** `resend_completes_a_restored_split_whose_paid_payee_has_closed`.
