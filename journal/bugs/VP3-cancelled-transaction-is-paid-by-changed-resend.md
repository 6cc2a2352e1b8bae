# VP3: a changed resend paid a cancelled transaction

- **Found by:** a model tester, on real nodes. It is a gap in [the binding of later payers](../request-digests.md).
- **Symptom:** A transaction was answered `cancelled`, and a copy without the payer that had cancelled was paid under the same id. If a later payer had cancelled, the lookup under the first payer got 404.
- **Cause:** A cancel names one payer, and its replay reserved the id for no other.
- **Fix:** From cluster version 9, that replay stores an `id_reserved` event for each named payer without a use of the id. It names the payer of the cancel, so a lookup leads there. The identical resend stays `cancelled`,
  and a copy without that payer gets `id_conflict`.
- **Limit:** A cancel does not name the other payers, so they are bound only once a transaction has named them together with the cancel's payer.
- **Cost:** One event per other payer, once. While the disk or the entry is full, the first such answer is `unknown`.
- **Test:** `a_cancelled_transaction_uses_up_its_id_for_every_payer_that_it_names`.
