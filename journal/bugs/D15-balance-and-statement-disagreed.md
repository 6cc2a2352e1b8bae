# D15. A balance disagreed with its statement

Found by a model tester of the dashboard, in Chromium.

**Symptom.** While an account was being paid, its balance differed from that of its newest line, under one read time.

**Cause.** They were two reads.

**Fix.** The statement's first page replaces the balance and the time. Waiting for the statement before showing a
balance would bring D22 back.

**Cost.** The balance may change once, just after it appears.

**Test.** `test_balance_is_that_of_the_newest_line` in `python/tests/test_dashboard_search.py`.
