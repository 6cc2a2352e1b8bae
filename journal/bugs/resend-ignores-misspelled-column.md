# `resend` ignored a column such as `Refund_of`

**Found by** a model tester of the clients, by reading the code.

**Symptom.** The refund was paid as a plain transfer, so its original could be refunded again. `Reference` and `Kind` were ignored too.

**Cause.** Every unknown column is ignored.

**Fix.** A column that differs from a missing optional one only in case, spacing or punctuation is refused before anything is sent.

**Options.** Reading it as that column would give an unrelated `Reference` or `Kind` a meaning. Refusing every unknown column would break files with notes.

**Risks and cost.** A refusal sends nothing. A file with such a column has to be edited; one that also has the exact column is read as before, which is tested.

**Test.** `a_misspelled_optional_column_is_refused` in `crates/cli/tests/resend.rs`.
