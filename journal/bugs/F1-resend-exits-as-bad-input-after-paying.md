# F1. `resend` exited with 2 after it had moved money

- **Found by:** a model tester of the clients.
- **Showed as:** With a token that may pay the first row, but not burn or audit, `bursa resend` paid that row and exited with 2, which means that nothing was changed.
- **Cause:** [N21](N21-output-error-after-payment.md) listed the errors that become `unknown` after a write, and the list lacked `Forbidden` and `AccountForbidden`.
- **Fix:** Every error with exit code 2 gives 4 once any command has sent a write that was not refused. Extending the list was rejected, since the next error would be missed too. The commands that return 2 without an error (`payroll`, `account create --file`) do so before their first write.
- **Cost:** None.
- **Test:** `only_an_admin_token_may_resend`, since such a token can no longer pay anything.
