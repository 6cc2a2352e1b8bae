# TM2: `resend` swept a blocked account in place of a lost closure

- **Found by** a model tester.
- **Showed as** a sweep of funds that a lost limit had blocked, with a complete list and exit code 0. The target had spent the sweep of another closure, which was lost.
- **Cause.** The fix of [OP3](OP3-resend-sweeps-before-lost-freeze.md) took a paused closure whose funds covered the target's shortfall for its source. Sweeps are no rows, so no list proves that.
- **Fix.** `resend` resumes no closure. The row is withheld as `insufficient_funds`, whose advice names `release-payroll`. See [the design](../resend-identities.md).
- **Cost.** A row that has spent a paused sweep needs a second `resend`, after the release. No command sends the operation `ResumeSweeps` any longer.
- **Test.** `a_row_that_a_paused_closure_could_fund_is_withheld_until_the_release`.
