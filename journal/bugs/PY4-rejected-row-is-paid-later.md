# PY4: a row that read `rejected` was paid by a later commit

**Found by.** A model tester.

**How it showed.** A row with an unknown external id read `rejected`, the employer paid it another way, and the next draft of the batch paid it again.

**Cause.** The row was never sent, and the report inferred its rejection from the missing record. A run did not record `payee_already_paid` either, and the
counts of a file included its unsent rows as rejected.

**Fix.** A commit sends such a row to an id that no account reaches, so the shard records its rejection. From cluster version 9 on, a run records
`payee_already_paid`. A row without a record never reads `rejected`. A file leaves it `pending`, and its batch counts it as cancelled. See
[payroll-outcomes](../payroll-outcomes.md).

**Cost.** The row is part of the reserved sum until it is rejected, like one with an unknown account id. A correction of it needs `retry_rejected`. A row that
0.4.0 reported as rejected has no record, so it now reads `cancelled`, and a later commit still pays it.

**Test.** `a_row_that_is_rejected_for_its_external_id_is_not_paid_by_a_later_draft` and `a_row_that_a_file_leaves_pending_is_not_counted_as_rejected` in
`crates/cli/tests/cli/http/payrolls/outcomes.rs`, and `a_row_that_a_run_rejects_for_its_payee_is_not_paid_by_a_later_run` in
`crates/ledger/tests/ledger/payroll/runs/outcomes.rs`.
