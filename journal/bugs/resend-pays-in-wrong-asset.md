# `resend` paid in the wrong asset after a restore

- **Found by** a model tester, as a lead from reading.
- **Symptom.** A restore lost two assets, and the operator created them in the other order. `resend` recreated the yen accounts in dollars, and minted 1,000 yen as 1,000 dollars.
- **Cause.** The files name an asset only by the id within an account's id, and that id is the asset's position.
- **Fix.** `accounts.csv` has a column `asset`, by whose codes the accounts, the issuers and the amounts are converted. Refusing a wrong order would not do, since it cannot be undone.
  The column is required if an asset of the list has no account from before the loss, and the cluster has over two assets.
- **Cost.** Such a list needs the new column. One page of accounts is read per asset, and for a lost asset per shard.
- **Not covered.** With only two assets the column stays optional, so that the files of 0.4.0 work. An unrelated asset that is created instead of the lost one is then taken for it.
- **Test.** `resend::second_losses::lost_assets_are_identified_by_their_codes`.
