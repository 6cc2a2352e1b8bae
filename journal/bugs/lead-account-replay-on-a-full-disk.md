# An existing account was not replayed on a full disk

A lead from a model tester.

**Symptom.** Creating it again failed with `disk_full`.

**Cause.** The leader refused the request before it looked the external ids up.

**Fix.** The planner refuses only a request with a new external id, as it does for a cancel.

**Cost.** A refusal waits for the next entry.

**Test.** `account_creation_on_a_full_disk_only_replays` in `ledger/tests/ledger/transfer_rules.rs`.
