# A delayed write without its version undoes a later one (AN5, PY5, KA12, KA13)

Found by a model tester, with a proxy that holds one HTTP request past its client's timeout.

**Symptom.** A delayed unfreeze or limit let a blocked account pay, a delayed closure swept an account that was frozen since, and a delayed revocation revoked the
token's successor. A delayed payroll page paid the wrong account, delayed terms paid a day early, and a delayed commit paid a draft that nobody had committed.

**Cause.** `freeze_version`, `version`, `map_version` and `revision` were optional. Without one, the node read the current value when the request arrived, so a delayed
copy and a new request were the same bytes.

**Fix.** Such a request gets 428, with the parameter as `field` and its value as `current_version`, and changes nothing. The other writes of the API have a transfer
id, an external id or an asset's code, and what they create is permanent.

**Cost.** A program that sends raw HTTP must add the parameter, which takes one more round trip if it has not read the resource. The clients of 0.4.0 already send it,
except with [a payroll's cancel](PY6-delayed-cancel.md).

**Tests.** `a_write_without_its_version_gets_428_with_the_current_one_and_changes_nothing`. The promise check's `DelayedCopySender` delivers each of the ten writes
after a later one, with and without its version, and a run fails unless all ten occurred.
