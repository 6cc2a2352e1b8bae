# Payrolls from before the finalization escape two fixes (open)

- **Found by:** a model tester of 0.5.0. 0.4.0 pays in both cases too.
- **Showed as:** A payroll was scheduled before `finalize-upgrade`. After it, `token revoke` exited with 0 and listed no payroll, and the shard paid it. In another payroll, a row that 0.4.0 had reported as `rejected` read `cancelled` beside a `rejected_count` of 1, and a replaced draft paid it without an override.
- **Cause:** Before cluster version 9, a run stores no token ([PY8](PY8-revoked-token-pays-payroll.md)), and a row that is rejected with `unknown_external_id` or `payee_already_paid` has no record ([PY4](PY4-rejected-row-is-paid-later.md)).
- **No exact fix exists,** since the state of those payrolls names neither the token nor the rows, and must stay readable by 0.4.0 until the finalization. These inexact ones were considered, and not built:
  - A revocation cancels every run without a token. That stops other tokens' salaries, also at a routine rotation.
  - `finalize-upgrade` waits for the scheduled runs. That only prolongs the time in which new runs store no token.
  - A commit is refused if the draft has fewer recorded rejections than the last run counted. That refuses the usual correction, which drops the rejected row, and a run does not say which version started it.
- **Extent:** A day after the batch's last activity, a commit with new or changed rows needs `reopen`.
- **Precaution:** The changelog has the steps. Cancel such a scheduled payroll, and commit it again with `replace=true`. Leave a row that was paid another way out of its batch, or cancel its id.
- **Tests:** `known_issue_a_run_that_was_scheduled_at_version_8_has_no_token` and `known_issue_a_later_run_pays_a_row_that_version_8_has_rejected_for_its_payee`.
