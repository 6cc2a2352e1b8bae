# LS1: a confirmed capture was lost if its hold expired during the outage

- **Found by** a model tester.
- **Showed as** `rejected hold_expired` at every `resend` after a restore, so the payee was never paid.
- **Cause.** The restored shard expires the hold when it opens, and an expired hold's id could pay nothing.
- **Fix.** On a recovered shard, the operation `Resend` pays such a capture from the available balance, up to the held amount. The hold then reads `captured`. A voided hold stays voided.
- **Cost.** The capture counts against a spending limit again, and is withheld if its funds were spent meanwhile or its payer is closed.
- **Test.** `a_capture_is_paid_once_if_its_hold_has_expired_on_a_recovered_shard` in the ledger's tests, and `resend::histories`.
