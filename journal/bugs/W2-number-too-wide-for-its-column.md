# W2: a number that a workbook shows as `####` was paid

**Found by.** The review of [the workbook reader](../payroll-workbooks.md), by a model.

**How it showed.** A person who opened the file could not read the amount or the payee that was paid.

**Cause.** A column counted as hidden only below a width of 2.5 digits.

**Fix.** The shown text's width is estimated from its characters and its font size, and compared with the column's. Text that
shrinks to fit is accepted.

**Options.** The estimate is a lower bound, since fonts differ, and was not compared with a spreadsheet's rendering. Columns of
the standard width are exempt: programs leave widths unset, and their large amounts would all be refused.

**Cost.** Such a workbook needs a wider column.

**Test.** `a_number_that_is_too_wide_for_its_column_is_refused` in `crates/payroll/tests/files/`.
Expected to fail: `known_issue_a_number_that_is_barely_too_wide_is_accepted` and
`known_issue_a_number_that_is_too_wide_for_the_standard_width_is_accepted`, whose widths are computed for the default font.
