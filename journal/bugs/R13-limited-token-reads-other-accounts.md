# R13. A token for one account read others' payments

- **Found by:** a model tester, on real nodes of 0.2.0.
- **Showed as:** It derived their amounts, saw their shortfalls and resolved any external id.
- **Cause:** Cursors held an invertible CRC of another account's event, and two requests ignored the token's accounts.
- **Fix:** Cursors are anchored on height and time, and those requests are limited. See [limited-tokens.md](../limited-tokens.md).
- **Cost:** Statement cursors have a new form.
- **Test:** `a_statement_cursor_shows_nothing_of_the_other_account_whose_event_precedes_it`, `each_binary_request_is_allowed_to_exactly_the_tokens_of_its_row`.
