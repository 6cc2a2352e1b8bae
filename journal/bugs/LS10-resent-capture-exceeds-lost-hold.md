# LS10 (KA8): a resent capture exceeded its lost hold

- **Found by** a model tester.
- **Symptom.** After a recovery had lost a hold of 100 and one leg of its capture, a resend with a larger leg paid 940, past a daily limit of 150.
- **Cause.** Nothing that survived had the amounts of the lost legs, and a capture skips the limit.
- **Fix.** Each leg has a digest of all amounts. The missing legs of a capture without one are an ordinary transaction, to which the limit applies. See [request digests](../request-digests.md).
- **Cost.** Up to 13 bytes per leg, from cluster version 9. A lost leg can no longer be resent with a smaller amount either.
- **Test.** `the_lost_leg_of_a_capture_can_change_its_payee_but_not_its_amount`, in `crates/ledger/tests/ledger/transactions/changed_resends.rs`.
