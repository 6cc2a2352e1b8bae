# LS17 (KA27): other shards kept refusing an account whose closure was lost

- **Found by** a model tester.
- **Symptom.** After a recovery the account was open, but only its own shard paid it.
- **Cause.** A peer never removed an account from its closed set.
- **Fix.** Before the pair resumes, the peer copies the recovered log, and then removes the accounts that it lacks. See [the design](../recovered-ids.md).
- **Cost.** A snapshot section from cluster version 9 on. A shard that lost closures opens a few blocks later. Closures that an earlier version lost stay refused until they are repeated.
- **Test.** `the_peers_reopen_exactly_the_accounts_whose_closures_a_recovery_has_lost`, in `crates/ledger/tests/ledger/closures.rs`.
