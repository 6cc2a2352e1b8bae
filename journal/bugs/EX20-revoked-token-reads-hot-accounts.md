# A revoked token read hot accounts and feed heads (EX20)

- **Found by:** a model, by reading the code.
- **Showed as:** A node that was cut off showed a revoked token the hot accounts until its lease ended. `cursor=latest` likewise returned every shard's event count.
- **Cause:** The node reads both with its own identity, to share them among callers, and checked only its own map.
- **Fix:** `Client::confirm_token` asks up to three of the shards that the answer names, after the data was read. One acceptance suffices, since `token revoke` exits with 0 only when every shard refuses.
- **Cost:** Up to three small reads per such request.
- **Test:** `a_node_that_is_cut_off_shows_no_sample_of_hot_accounts`. The cursor's check has none of its own.

Three smaller leaks were fixed with it:

| Leak | Fix | Test |
|---|---|---|
| `repair-archive` wrote to the store with a `metrics` token, since no node took part | It requires a map with tokens, which only an admin gets | `repair_archive_refuses_a_token_without_the_admin_scope` |
| A configuration error quoted a misplaced token | The error has the line and what was expected | `no_error_quotes_a_misplaced_token` |
| A table printed bidirectional overrides, which reverse the cells after them | They are escaped like control characters | `columns_are_aligned_and_control_characters_escaped` |
