# N19: a 401 or exit code 2 for money that had moved

**Found by** a model tester of the clients.

**How it showed.** A mint was saved and waited for its credit. Its token was revoked, and the caller got 401.

**Cause.** The client resends to keep waiting, and returned the error of the last attempt in place of the results that it had.

**Fix.** `WriteLog` counts the writes of a call that were sent and not refused, and notes a node that dropped one. `qualify_error` is the one
rule: after such a write a refusal becomes `OutcomeUnknown`. A call of transfers then ends as at a timeout. The Python client, which has
its own resends, follows the same rule.

**Options.** Mapping 401 to 503 in each route, as `/v1/transfers` did, loses `saved` and misses the command line. The stages of `Call` cannot decide
it, since they also rise when a connection is refused. Treating every `NotLeader` as doubt would turn the 404 of a cancel into 503 whenever
the first node is a follower: after a dropped request, only the refusals that do not depend on the state are in doubt.

**Cost.** A caller whose token was revoked learns that only from its next call.

**Test.** `a_revocation_does_not_replace_what_a_call_knows` in `crates/client/tests/failover.rs`, and `python/tests/test_outcomes.py`.
