# W1. A formula's stale result was paid

- **Found by:** a model tester of payroll in 0.2.0.
- **Showed as:** A workbook that a library had written paid account 0.
- **Cause:** The reader ignored that the file marked its results as out of date.
- **Fix:** Such a formula is refused. See [payroll-workbooks.md](../payroll-workbooks.md).
- **Cost:** The file must be recalculated and saved.
- **Test:** `a_formula_is_paid_only_if_its_result_is_current`.
