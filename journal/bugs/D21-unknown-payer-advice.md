# D21. An unknown payer got the advice to name a payer

Found by a model tester of the dashboard, in Chromium.

**Symptom.** `999999 UUID` was answered with "A transfer id needs its payer".

**Cause.** Any text with a UUID got that advice.

**Fix.** Only a lone UUID gets it. Otherwise the page names the account that it did not find.

**Cost.** None.

**Test.** `test_unknown_payer_of_a_transfer_is_named` in `python/tests/test_dashboard_search.py`.
