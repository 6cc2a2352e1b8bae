# N23: over HTTP/1.0, a cut-off statement looked complete

**Found by** a model tester of the clients.

**How it showed.** A CSV export that failed midway ended cleanly after 16,384 of 160,000 rows.

**Cause.** HTTP/1.0 ends a streamed body by closing, and a failure closed the same way.

**Fix.** A connection that has had an HTTP/1.0 request has `SO_LINGER` 0 until its orderly shutdown. Any other end is a reset, the death of the process too.

A TCP proxy can turn that reset into a close, so such an export also has a `Content-Length`, from a first pass over the statement. Every export leaves out the events after its start,
so both passes give the same file. If a recovery makes the second one longer, it fails.

**Options.** Refusing HTTP/1.0 breaks reverse proxies that use it by default. A last row as a marker would break readers of the file. Buffering it needs unbounded memory.

**Cost.** Over HTTP/1.0 the statement is read twice, and the response starts after the first pass.

**Risks.** It only reads. Lines that land between the passes could fail every export of a busy account, which the second test covers in both orders.

**Test.** `an_export_over_http_1_0_ends_with_a_reset_unless_it_is_complete` in `crates/cli/tests/outcomes.rs`.
`an_export_over_http_1_0_declares_its_length_while_the_account_is_paid` is beside it.
Without `SO_LINGER` 0, the first fails with `Ok(255263)` instead of `Err(ConnectionReset)`, and the second fails without the first pass, on a head that has no `content-length`, and with `ConnectionReset` in 20 of 20 runs if later events are included.
