# The system accounts of an asset that does not exist had a statement

- **Found by:** a model tester of 0.5.0, as a lead.
- **Showed as:** `issuer@2` got 404 as an account, but 200 for its statement.
- **Cause:** A shard has the system accounts of every possible asset, and only the view of an account checked the asset.
- **Fix:** The statement, its export and `as_of` check it too.
- **Test:** `each_asset_has_its_own_accounts_supply_and_audit`.
