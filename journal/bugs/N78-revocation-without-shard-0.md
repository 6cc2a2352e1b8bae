# N78: a revocation that was never recorded looked like one that completes by itself

**Found by** a model tester of payments.

**How it showed.** With shard 0 down, `token revoke` exited with 4, and the token still paid after the shard had returned.

**Cause.** The timeout of reading the map had the exit code of `Revocation::Pending`.

**Fix.** It is `Revocation::NotRecorded`: exit code 3, or a 503 that says so. A revocation still needs shard 0.

**Options.** Nodes could record the revocation themselves and spread it, as they do after a recovery. But a node without a majority cannot tell whether
the admin token is itself revoked, and two admins could revoke each other.

**Cost.** None.

**Test.** `a_revocation_that_was_not_sent_says_so` in `crates/client/tests/failover.rs`.
