# D13. A large account id was rounded

Found by a model tester of the dashboard, in Chromium.

**Symptom.** The payee 9007199254740993 of a rejected transfer read 9007199254740992.

**Cause.** `JSON.parse` makes a double of every number.

**Fix.** The page quotes integers above 2^53 before it parses any reply. Strings in the API would break clients, and the
source text in a `JSON.parse` reviver needs a recent browser.

**Cost.** One more pass over each reply.

**Test.** `test_account_id_above_2_to_the_53_is_exact` in `python/tests/test_dashboard_search.py`.
