# D14. A link was also read as an external id

Found by a model tester of the dashboard, in Chromium.

**Symptom.** A transfer from account 2 was shown as credited and as in progress, if another account had the external id
`2`.

**Cause.** A link only filled in the search box, whose text is ambiguous.

**Fix.** Links already carried their exact account when this was examined. Only the test is new.

**Cost.** None.

**Test.** `test_link_ignores_an_external_id_that_equals_its_account` in `python/tests/test_dashboard_search.py`.
