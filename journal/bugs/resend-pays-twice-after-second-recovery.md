# `resend` paid twice after a second recovery

- **Found by** a model tester, as a lead from reading.
- **Symptom.** `resend` gave a lost account a new id, and paid its rows. A second recovery lost that account, and restored it from its cross-shard payments, without its external id. With the original files, `resend`
  created a third account. It paid that one's debits again, and got `id_conflict` for its credits, which stayed with the second.
- **Cause.** Only the external id led from the former id to the new one.
- **Fix.** On a shard with several recoveries, the command reads the statements of the newer accounts without an external id. One that has a listed payment, with its id, amount and other party, is the listed account.
  If the ids do not pair uniquely, nothing is sent. The recovery's report also lists such accounts, but the next recovery replaces it.
- **Cost.** Such a shard's accounts are listed once, if the files name a lost account of it. The account stays without its external id.
- **Test.** `resend::second_losses::a_renumbered_account_keeps_its_new_id_if_a_second_recovery_loses_the_resend`.
