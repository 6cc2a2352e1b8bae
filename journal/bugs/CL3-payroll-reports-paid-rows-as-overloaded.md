# CL3: payroll reported rows as `overloaded` that an earlier attempt paid

**Found by.** A model tester of the clients.

**How it showed.** With slow syncs and a flood, a run's first attempts timed out and its resends were shed. It reported thousands of rows as `overloaded`, which
promises that nothing was saved. They were paid.

**Cause.** A row kept an earlier unknown outcome against a later `retry_later`, but not against a later `overloaded`.

**Fix.** It keeps it against both. The Rust and Python clients already do, the HTTP gateway uses the Rust client, and `resend` and the other commands never repeat a call whose outcome is unknown.

**Cost.** None.

**Test.** `a_row_is_reported_as_overloaded_only_if_every_attempt_was_shed` in `crates/payroll/tests/mock_shard.rs`.
