# N18: the Python client's first copy of an unfreeze undid a later freeze

**Found by** a model tester of the clients.

**How it showed.** The client failed over, and TCP delivered the request to the first node after the partition.

**Cause.** As N17, one hop earlier: the HTTP request itself had no precondition.

**Fix.** The freeze, unfreeze and close routes take `?freeze_version=`. Python reads the version once and keeps it in every resend.

**Options.** Requiring the parameter would break existing callers, so a plain HTTP caller that omits it is protected only from the node on.

**Cost.** One more request per call.

**Test.** `a_delayed_http_request_with_a_version_changes_nothing` in `crates/cli/tests/outcomes.rs`, and
`test_a_write_without_an_id_names_a_version_and_keeps_it_once_in_doubt` in `python/tests/test_outcomes.py`.
