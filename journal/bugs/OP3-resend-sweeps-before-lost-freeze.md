# OP3: `resend` swept an account before its lost freeze was repeated

- **Found by** a model tester.
- **Showed as** a sweep of funds that a lost freeze or limit had blocked. A lost change of the sweep target sent them to the former one.
- **Cause.** A closure was resumed once its rows were paid, which is before the step of the manual that repeats those changes.
- **Fix.** It waits for `release-payroll`. See [the design](../resend-identities.md).
- **Cost.** A debt of the target stays until the release. A row that needs the sweep is withheld until then.
- **Test.** `resend::paused_closures`.
