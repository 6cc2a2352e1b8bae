# AN14: the accounts from `init` paid with any group

- **Found by** a model tester.
- **Symptom.** A transaction could debit a customer's group and an account from `init --accounts`, instead of getting `payers_not_colocated`.
- **Cause.** Every account without a key counted as a house account.
- **Fix.** The genesis accounts are one group without a name. A group for each would leave them no transaction with several payers, since nothing can join them to a group.
  An account that a recovery has recreated has lost its group, so it still pays with any. Neither `resend` nor the completion of a restored transaction checks groups, since 0.4.0 may have confirmed it.
- **Cost.** From cluster version 9, a program that uses a genesis account as a house account must create one.
- **Tests.** `a_genesis_account_pays_with_a_house_account_but_not_with_a_customer` and the two after it, in `crates/ledger/tests/ledger/transactions/final_outcomes.rs`.
