# TM3: after a second restore, `resend` refused accounts whose assets were reordered

- **Found by** a model tester.
- **Showed as** exit code 2 for the documented `accounts.csv`, in either order of the assets.
- **Cause.** An asset id and a code had to pair uniquely, unless the accounts of the second pair still existed.
- **Fix.** A pair is also accepted if one of its accounts names a `former_account` with another asset id.
- **Cost.** None. A second pair that has no such row and no existing account is still refused, since it equals a mistyped code.
- **Test.** `lost_assets_are_identified_by_their_codes`.
