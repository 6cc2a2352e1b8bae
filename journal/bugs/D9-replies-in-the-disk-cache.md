# D9. Replies stayed in the browser's disk cache

Found by a model tester of the dashboard, in Chromium.

**Symptom.** Balances and statements were readable in a profile's files after a sign-out.

**Cause.** No API reply forbade caching.

**Fix.** Every reply but the static files has `Cache-Control: no-store`. It is set in `Api::serve_request`, since
transfers bypass the router's layers. The test searches the whole profile, and so also found the queries in Chromium's
session files (D8).

**Cost.** 25 bytes per HTTP reply. The CPU time was not measured.

**Test.** `test_profile_keeps_no_token_and_no_data` and `test_responses_forbid_caching` in
`python/tests/test_dashboard_sign_out.py`.
