# OP5: `resend` paid 500 yen as 50,000

- **Found by** a model tester.
- **Showed as** a hundredfold payment between two new ids, after two lost assets were created in the other order.
- **Cause.** The asset in every id was converted, also in an id from after the loss.
- **Fix.** Only the accounts of `accounts.csv` are converted, each by its own code. A system account has the asset of the other party.
- **Cost.** A row between two system accounts of such an asset is refused, and needs a command without `--accounts`.
- **Test.** `lost_assets_are_identified_by_their_codes`.
