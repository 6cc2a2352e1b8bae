# W2. Values that a workbook does not show were paid

- **Found by:** a model tester of payroll in 0.2.0.
- **Showed as:** Hidden columns and sheets, cells under a merge and struck rows were paid.
- **Cause:** Only hidden rows were detected.
- **Fix:** One pass finds each cause of invisibility, and refuses the cell. [Numbers shown as `####`](W2-number-too-wide-for-its-column.md) followed. See [payroll-workbooks.md](../payroll-workbooks.md).
- **Cost:** The reader grew from 250 to about 1,550 lines.
- **Test:** `a_used_column_must_be_visible`, `a_hidden_sheet_is_not_paid`, `a_cell_under_a_merge_is_refused`, `struck_or_invisible_text_is_refused`.
