# `resend` misread a statement and a raw reference

Found by a model tester, by reading the code.

**Symptom.** An HTTP `statement.csv` with only credits has every required column, in minor units, so an unpaid row would be paid 100 times over. A reference `'=x` in the user's own file was sent as `=x`.

**Cause.** Any file with those columns was accepted, and every reference was unescaped.

**Fix.** A header with `kind`, `height`, `unix_ms` and `balance` is refused. Only rows with a `kind`, which are an export's, are unescaped.

**Options.** Refusing every unknown column would break files that 0.2.0 accepted.

**Cost.** None.

**Test.** `resend_reads_an_export_and_raw_references_but_no_statement` in `cli/tests/backup`.
