# W11. A refusal did not name its cause

- **Found by:** a model tester of payroll in 0.2.0.
- **Showed as:** The messages for a formula without a saved result and for a Windows-1252 `€` misled.
- **Cause:** Neither had a diagnosis of its own.
- **Fix:** The message names the formula or the encoding. See [payroll-workbooks.md](../payroll-workbooks.md).
- **Test:** `a_formula_is_paid_only_if_its_result_is_current`, `another_encoding_is_named_as_the_cause`.
