# `resend` withholds the refund of a row that a rerun has paid

**Found by** a model tester of the clients, by reading the code. Open.

**Symptom.** A rewind lost a retried payroll row and its refund. A rerun paid the row under its first id, and `resend` withheld the refund with `unknown_original`.

**Cause.** `refund_of` names the row's second id, which must now stay unpaid.

**Options.** An id shows neither its batch nor its row, so `resend` cannot derive the one that was paid. Choosing a payroll debit by payee and amount could take
another month's salary, whose refund limit would be used up for good, while this one could be refunded again. Dropping `refund_of` has that second effect too.

**Remedy.** The operator [replaces `refund_of`](../../docs/recovery.md#resend) with the id in the rerun's results. The test runs that.

**Test.** `known_issue_resend_withholds_the_refund_of_a_row_that_a_rerun_has_paid` in `crates/cli/tests/lost_transfers/mod.rs`.
