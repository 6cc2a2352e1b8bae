# N76: a removed node answered 401 to a valid token

**Found by** a model tester of payments.

**How it showed.** From `remove-node` on, every request through that node got 401.

**Cause.** Peers refused the removed node's open gateway connection with `Unauthorized`, which it passed on as its caller's fault.

**Fix.** They refuse it with `Unavailable`.

**Options.** Closing the connection gives the same 503, without the reason.

**Cost.** Such a request takes the node's 10 s of retries.

**Test.** `a_removed_node_does_not_refuse_a_valid_token` in `crates/cli/tests/outcomes.rs`.
