# `resend` paid a retried row twice after an older rewind

**Found by.** The model that fixed [CL9](CL9-resend-pays-twice-after-hidden-rewind.md).

**How it showed.** A rewind lost a row's second id, and a rerun paid its first. After another rewind over 7 days later, `resend` paid the listed second id too.
It also did after a restore of a history that an earlier restore had abandoned, if both had paid the row under different ids: on real nodes, a payee
got 200.00 and 250.00 for one row.

**Cause.** It looked for the row's other id only in a part of the payer's statement, which it chose from the rewinds that the shard knew of. A restored
history knows nothing of the restore that abandoned it.

**Fix.** On a rewound shard, `resend` withholds a row if its payer has ever paid its payee a payroll row. The row's file then pays it if it is missing,
since a run derives every id of the row.

**Options.** An id is a hash, so the second id of last month's row looks like the first id of this month's. No narrower rule is safe. Two were tried:

| Rule | Paid twice |
|---|---|
| Payroll debits since the rewinds of the last 7 days | After an older rewind |
| Those since the shard's first rewind, and those of the same amount in the day before | In an abandoned history, with a corrected amount or an older payment |

**Cost.** Also after a first rewind, `resend` withholds the rows of regular payees and exits with 1. The operator runs their files, which the procedure
required anyway, and repeats `resend` for the transfers that those salaries fund. It reads the whole statement of each payer of a lost row, which can need the archive.

**Risks.** The fix only withholds more, so it cannot pay twice. It could leave a salary unpaid for good if the file did not pay a withheld row, or if a repeated
`resend` never succeeded. The first test below runs that sequence. A payer without payroll debits needs no statement, unless its shard has data of 0.2.0 or earlier.

**Follow-up.** A model that read the first fix found that `resend` skipped the statement if a second rewind had lost the rerun's batch, and its restored debits
had expired. It now asks whether the payer ever had such a debit. `resend_withholds_a_row_whose_rerun_has_left_only_an_expired_restored_debit` shows it against a mock shard.

**Test.** `resend_withholds_a_row_whose_rerun_precedes_the_rewind` and `resend_withholds_a_retried_row_that_a_rerun_has_paid_before_a_second_rewind` in
`crates/cli/tests/payroll_batches.rs`, `resend_withholds_a_row_whose_payee_was_paid_long_before_the_rewind` in `crates/payroll/tests/mock_shard.rs`,
and `an_earlier_rewind_is_listed_after_the_claim_retention_time` in `crates/ledger/tests/ledger/payroll.rs`.
