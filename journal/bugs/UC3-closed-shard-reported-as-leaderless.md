# UC3. A closed shard, and the audit, reported `no_leader` for shards that had a leader

- **Found by:** a model tester of the core, on real nodes.
- **Showed as:** While shard 1 reconciled, its reads said "shard 1 gave no answer before the timeout (no_leader)", although it answered every
  attempt. The audit said the same of the open shard 0, which had a halted pair.
- **Cause:** The client retries after `RequestError::Unavailable` as after a change of leader, and dropped the refusal's text.
- **Fix:** `ClientError::Timeout` has the latest refusal, and its message shows that instead of the reason. A refusal that is over 3 s old is
  omitted, so that a node that was starting does not explain a later outage.
- **Options:** Returning the refusal as `ClientError::Request` would claim that nothing has changed, and change the exit code. A new variant would
  silently bypass every retry loop that matches `Timeout`. With a field, a pattern with `..` is unaffected, and any other fails to compile.
- **Risks:** Only the error's text changes. Retries, exit codes and HTTP statuses are as before.
- **Cost:** A Rust pattern `Timeout { shard, reason }` needs `..`. A transfer's result has no text, so it is still `unknown` with `no_leader`.
- **Test:** `a_timeout_reports_the_refusal_of_a_closed_shard_unless_it_has_since_stopped_answering`. Expected to fail: `known_issue_a_transfer_from_a_closed_shard_reports_no_leader`.
