# D18. Abandoned searches used up the browser's connections

Found by a model tester of the dashboard, in Chromium.

**Symptom.** With two nodes down, three quick searches blocked the status poll, and the page blamed its own node.

**Cause.** Requests were not aborted. When this was examined, lookups were, but statement pages were not.

**Fix.** Every request of a search goes through the search, which aborts the pending ones when it is left.

**Cost.** Back reads an interrupted result again.

**Test.** `test_next_search_aborts_pending_requests` in `python/tests/test_dashboard_search.py`.
