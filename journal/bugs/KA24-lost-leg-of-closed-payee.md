# KA24: a transaction stayed half paid if the payee of a lost leg was closed

- **Found by** a model tester. [The earlier attempt](incomplete-split-stays-unknown.md) paid the closed account.
- **Cause.** No account could take the leg, and no final result fits a partial payment.
- **Fix.** `resend` pays that leg to the closed account's sweep target, where the money would have ended, and lists it under `redirected_legs`. The transaction is then `credited`. `--accounts` covers a lost payee.
- **Cost.** One read of the payees of all legs.
- **Remains.** A client's own unchanged resend is `incomplete` before that, and `id_conflict` after it. Its expected failure stays.
- **Test.** `resend_pays_the_lost_leg_of_a_closed_payee_to_its_sweep_target`.
