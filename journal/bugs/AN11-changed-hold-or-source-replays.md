# AN11 (KA36): another lifetime or unused source got a replay

- **Found by** a model tester.
- **Symptom.** A hold of 2 s that was resent with 30 days was answered `held`, and expired after 2 s. A transaction with another unused source was answered `credited`. So was a capture that omitted its own reference.
- **Cause.** Neither the lifetime nor the sources were stored, and an absent memo field matched any.
- **Fix.** Both are stored and compared, and a capture's memo is compared after it has inherited the hold's. See [request digests](../request-digests.md).
- **Cost.** New details and a snapshot section from cluster version 9. Requests wait one entry at a version barrier.
- **Test.** `a_hold_with_another_lifetime_conflicts_in_every_state`, `a_resend_that_changes_only_what_has_paid_nothing_conflicts` and `a_capture_that_omits_its_own_memo_is_no_replay`, in `crates/ledger/tests/ledger/transactions/changed_resends.rs`. The simulator sends such resends too.
