# AN12: a corrected resend got the old rejection

- **Found by** a model tester.
- **Symptom.** A split with a corrected later leg was answered `unknown_account` and `replayed`, although all its accounts existed.
- **Cause.** A rejection has only the first payee, the total and the number of legs.
- **Fix.** It also stores a digest of all legs and sources. See [request digests](../request-digests.md).
- **Cost.** Up to 13 bytes per rejection, from cluster version 9.
- **Test.** `a_corrected_resend_does_not_replay_the_rejection`, in `crates/ledger/tests/ledger/transactions/changed_resends.rs`. The simulator sends such resends too.
