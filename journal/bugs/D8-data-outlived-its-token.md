# D8. Search results outlived their token

Found by a model tester of the dashboard, in Chromium.

**Symptom.** After a revocation, the balance and statement stayed on the page for whoever entered the next token. After
a sign-out, Back put the last search into the box.

**Cause.** Only the Sign out button cleared anything, and `history.state` held each query.

**Fix.** A 401, a 403 of the status, Sign out and leaving the page all empty the document at once. The first three then
reload it. History entries hold only a random key. Resetting each panel in place was rejected: every new panel would
have to remember it.

**Cost.** A refused token reloads the page.

**Test.** `test_revocation_discards_what_the_token_read`, `test_back_shows_nothing_after_sign_out` and
`test_sign_out_clears_the_page_while_the_node_is_silent` in `python/tests/test_dashboard_sign_out.py`.
