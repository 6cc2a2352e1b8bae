# TC2: a rejected capture was paid by an identical resend

- **Found by** a model tester.
- **Symptom.** A capture with a leg to a missing account got `unknown_account`. After a sign-up had taken that id, the same request was `credited`.
- **Cause.** The rejection of a capture was not stored.
- **Fix.** The open hold stores a digest of it. See [rejected captures](../rejected-captures.md).
- **Cost.** A new entry update and snapshot section, from cluster version 9. To pay that account once it exists, a capture must change a leg, its reference or its code.
- **Tests.** `crates/ledger/tests/ledger/transactions/rejected_captures.rs`.
