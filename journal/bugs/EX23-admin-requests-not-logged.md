# Token lists and refused admin requests were not logged (EX23)

- **Found by:** a model, by reading the code.
- **Showed as:** No node logged a list of all tokens, or a `transfer` token's attempts to mint, seize or create an admin token.
- **Cause:** Only a leader logged, and only the writes that it had accepted.
- **Fix:** An admin's reads of the map and its binary connections are logged. The three places that refuse a scope call `TokenInfo::log_refusal`.
- **Cost:** A line per admin command and node. A token gets 20 lines of refusals per second and node, and the next line counts the omitted ones, so that it cannot fill the disk.
- **Tests:** `the_log_names_a_token_that_lists_tokens_or_is_refused_an_admin_action` and `a_flood_of_attempts_is_counted_in_the_next_line`.
