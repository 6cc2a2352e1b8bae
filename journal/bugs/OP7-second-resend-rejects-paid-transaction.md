# OP7: a second `resend` reported a paid transaction as `id_conflict`

- **Found by** a model tester.
- **Showed as** `rejected`, for which the manual advises a new id, if the renumbered first payer had paid nothing.
- **Cause.** Earlier ids were found by statement lines, and such a payer has none.
- **Fix.** The command asks the ledger for the first payer of that id, under each later payer. See [the design](../resend-identities.md).
- **Cost.** Two lookups for each later payer of such a row.
- **Test.** `a_renumbered_first_payer_that_paid_nothing_keeps_its_new_id`.
