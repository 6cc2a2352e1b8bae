# AN13: a spending limit was reported as `insufficient_funds`

- **Found by** a model tester.
- **Symptom.** A posting exceeded its payer's limit, and a later one spent what it would have paid. The transaction got `insufficient_funds`. Conversely, two postings that together exceeded the balance got `limit_exceeded`.
- **Cause.** The later postings were checked without the failed one, and the reason with the highest precedence wins.
- **Fix.** A payment that fails only on a limit is posted to the savepoint all the same, which the failure rolls back. Every other reason precedes `insufficient_funds`, so none needs this.
- **Cost.** None for a paid transaction.
- **Test.** `a_limit_is_the_reason_only_if_every_posting_is_funded`, in `crates/ledger/tests/ledger/transactions/final_outcomes.rs`.
