# D11. The token stayed in the browser's profile

Found by a model tester of the dashboard, in Chromium.

**Symptom.** After the documented `/#token=` link and a sign-out, the admin token was in the history files.

**Cause.** A browser records a URL before any script runs, so `replaceState` comes too late. The new test also found the
token in `Session Storage/000003.log` after the browser had closed: `sessionStorage` is written to disk.

**Fix.** The page accepts no token from a link, and advises revoking one that it finds there. `bursa demo` prints the
token apart from the URL. The token is kept only in memory. A link that kept working with a warning was rejected, since
bookmarks would go on storing tokens. A single-use link would need a new credential on the server.

**Cost.** A reload asks for the token again, and a wall display cannot sign in from a bookmark.

**Test.** `test_profile_keeps_no_token_and_no_data` and `test_token_in_a_link_is_not_used` in
`python/tests/test_dashboard_sign_out.py`.
