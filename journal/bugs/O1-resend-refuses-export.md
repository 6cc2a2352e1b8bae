# O1. `resend` refused an export that had a closure

Found by a model tester of the operator's tools.

**Symptom.** Exit code 2 for the kind `account_closing`.

**Cause.** `resend` had its own list of an export's kinds.

**Fix.** It takes the names from the function that writes them.

**Cost.** None.

**Test.** `resend_reads_an_export_and_raw_references_but_no_statement` in `cli/tests/backup`.
