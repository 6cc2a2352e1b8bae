# A payroll rerun from a recreated payer paid again

- **Found by** a model tester, as a lead from reading.
- **Showed as** a second payment of each restored row. A recovery had restored the payer without its external id, and the operator created and funded that id again before the rerun.
- **Cause.** Row ids and batches are scoped to the payer, and nothing related the two accounts.
- **Fix.** `resend --accounts` gives the account its key back. Until then, its shard opens no batch that could repeat its payments from a later account. See [the design](../restored-keys.md).
- **Cost.** A new operation and account update of cluster version 9. An unrelated new payer of that shard and asset waits for `resend --accounts`, or for the former payer's reruns. On a shard that has
  been recovered, each opening visits the earlier payers.
- **Test.** `a_rerun_is_refused_from_a_new_account_with_the_payers_lost_external_id`, `resend_restores_the_external_id_of_a_payer_whose_rerun_then_pays_nothing`,
  `a_payer_without_its_key_stops_later_payers_until_it_has_one` and `a_lost_key_returns_only_to_an_account_without_one_and_only_if_it_is_free`.
