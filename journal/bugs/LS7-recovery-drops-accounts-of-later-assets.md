# LS7, LS8: a recovery did not recreate the accounts of later assets

- **Found by** a model tester.
- **Symptom.** A surviving hold could not be captured, and a closure swept its money to a lost id that `resend` had replaced. Once that id existed again, a repeated `resend` paid a transfer twice.
- **Cause.** A shard committed only its peers' accounts of the first asset, so the reconciliation knew no others.
- **Fix.** It commits and reports those of every asset, and the recovered shard recreates them before it opens. See [the design](../recovered-ids.md).
- **Cost.** From cluster version 9 on: a pair update, a recovery step, a message and a snapshot section, with one set of ranges per peer and asset. A recovery before the finalization behaves as before.
- **Test.** `a_recovery_recreates_the_accounts_of_every_asset_that_a_peer_has_heard_of`, in `crates/ledger/tests/ledger/assets.rs`.
