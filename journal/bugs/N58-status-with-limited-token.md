# N58: `status` reported an outage to a token that may not read it

**Found by** a model tester of the public interfaces.

**How it showed.** With a `mint` token, a healthy cluster was "unavailable", with exit code 1.

**Cause.** Only `Unauthorized` from every node counted as a token problem.

**Fix.** If no node returns a status and one refuses the token in any way, that refusal is the error.

**Options.** Requiring it from all nodes would bring the false report back whenever one is down.

**Cost.** None.

**Test.** `status_reports_a_missing_permission_and_no_outage` in `crates/cli/tests/outcomes.rs`.
