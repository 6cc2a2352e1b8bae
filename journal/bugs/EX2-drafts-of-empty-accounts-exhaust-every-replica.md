# EX2: drafts of empty accounts exhausted every replica

- **Found by** a model tester.
- **Symptom.** 5,000 accounts without money stored 250 KB each, above the shard's 1 GiB. With 4 GiB, every replica aborted, and again at each restart.
- **Cause.** Each payer's limit was raised to 256 KiB after the limits of the shard had been applied, so nothing bounded the sum.
- **Fix.** No rule exceeds the free room. A payer without money gets nothing once half of it is used, and the last 32 MiB are for payers of up to 256 KiB. See [the limits of replicated state](../replicated-state-limits.md).
- **Cost.** On a shard that is half full, a payer must be funded before it uploads a draft.
- **Test.** `any_number_of_empty_accounts_leaves_a_funded_payer_its_whole_quota` and `any_number_of_funded_payers_stays_within_the_limit_of_the_shard`, in `crates/ledger/src/payroll/usage.rs`.
