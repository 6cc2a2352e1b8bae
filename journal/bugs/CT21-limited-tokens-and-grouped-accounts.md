# A limited or `mint` token could not name a grouped account

- **Found by:** a model.
- **Showed as:** `group:ann/@cash` failed with exit code 2 for the tokens of the wallet guide.
- **Cause:** The command line resolved the name by reading the whole account.
- **Fix:** `ResolveGroupAccount` returns only the id, under the rules of `ResolveExternalIds`.
- **Cost:** A new operation, of cluster version 9. The bug remains until the finalization.
- **Test:** `scopes::a_limited_token_names_a_grouped_account`, and three rows of the scope table.
