# OP2: `resend` resumed a closure whose capture it had withheld

- **Found by** a model tester.
- **Showed as** a sweep of the funds of a capture that lacked a leg, or was in a second list. The repetition got `account_closed`.
- **Cause.** A split with a missing leg was no row of the resend, and any paid row of the account resumed its closure.
- **Fix.** Such a split is an unpaid row, so it also keeps its funds from the payer's later rows. A paid row resumes nothing. See [the design](../resend-identities.md).
- **Cost.** The report has such a split in the order of the list, instead of last.
- **Test.** `resend::paused_closures`, and `a_later_row_leaves_the_funds_of_a_split_that_lacks_a_leg`.
