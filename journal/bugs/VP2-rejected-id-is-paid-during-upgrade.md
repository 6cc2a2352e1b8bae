# VP2: an id that was rejected during an upgrade was then paid

- **Found by:** a model tester, on real nodes. It is a regression from [request digests](../request-digests.md).
- **Symptom:** Before `finalize-upgrade`, a leader of 0.5.0 answered `id_conflict` or `cancelled` because of a later payer's use of the id. A leader of 0.4.0 then paid the identical request.
- **Cause:** The lookups under later payers were not gated on the cluster version, and their refusals store no record that 0.4.0 reads.
- **Fix:** Below version 9, transfers, transactions and holds are decided only by the records under their own first payer, as in 0.4.0. From version 9 on, the earlier payments bind their later payers too.
  The cancel of a later payer that has paid still fails in every version, since an error is no outcome.
- **A second cause, found by reading:** The history's search dropped a payer's own rejection if that payer also had a payment as a later payer. With the gate alone, that rejected request would have been decided again.
  Deduplication now keeps the first rejection beside the records of other first payers.
- **Cost:** AN2 remains until finalization. No format changes.
- **Tests:** `version_8_decides_the_id_of_a_later_payer_as_its_own_release_does` in the ledger, and `only_a_payment_under_the_same_first_payer_hides_a_rejection` in the storage.
- **Changed check:** `the_records_of_version_8_replay_and_are_not_paid_again` required the conflict at version 8 too, which is this bug. It now requires it after the activation of version 9.
