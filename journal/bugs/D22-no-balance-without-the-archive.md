# D22. No balance was shown while the archive was down

Found by a model tester of the dashboard, in Chromium.

**Symptom.** A search for an account with archived lines showed only an error.

**Cause.** The balance waited for the statement.

**Fix.** The statement already loaded on its own when this was examined.

**Cost.** None.

**Test.** `test_result_waits_for_no_other_lookup` in `python/tests/test_dashboard_search.py`, which answers the
statement with 503.
