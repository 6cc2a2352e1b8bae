# Payrolls from before the finalization escape two fixes (open)

- **Found by:** a model tester of 0.5.0. 0.4.0 pays in both cases too.
- **Showed as:** A payroll was scheduled before `finalize-upgrade`. After it, `token revoke` exited with 0 and listed no payroll, and the shard paid it. In another payroll, a row that 0.4.0 had reported as `rejected` read `cancelled` beside a `rejected_count` of 1, and a replaced draft paid it without an override.
- **Cause:** Before cluster version 9, a run stores no token ([PY8](PY8-revoked-token-pays-payroll.md)), and a row that is rejected with `unknown_external_id` or `payee_already_paid` has no record ([PY4](PY4-rejected-row-is-paid-later.md)).
- **Fix:** None was tried, since the state of those payrolls names neither the token nor the rows. A revocation could cancel every run without a token, but would stop other tokens' payrolls.
- **Precaution:** The changelog has the steps. Cancel such a scheduled payroll, and commit it again with `replace=true`. Leave a row that was paid another way out of its batch, or cancel its id.
- **Test:** (no test)
