# N23: over HTTP/1.0, a cut-off statement looked complete

**Found by** a model tester of the clients.

**How it showed.** A CSV export that failed midway ended cleanly after 16,384 of 160,000 rows.

**Cause.** HTTP/1.0 ends a streamed body by closing, and a failure closed the same way.

**Fix.** A connection that has had an HTTP/1.0 request has `SO_LINGER` 0 until its orderly shutdown. Any other end is a reset, the death of the process too.

**Options.** Refusing HTTP/1.0 breaks reverse proxies that use it by default. A `Content-Length` needs two passes over the history.

**Cost.** None. A TCP proxy that turns a reset into a close still hides the failure.

**Test.** `an_export_over_http_1_0_ends_with_a_reset_unless_it_is_complete` in `crates/cli/tests/outcomes.rs`.
Expected to fail: `known_issue_only_a_reset_marks_a_truncated_export_over_http_1_0`.
