# W2: a number that a workbook shows as `####` was paid

**Found by.** The review of [the workbook reader](../payroll-workbooks.md), by a model.

**How it showed.** A person who opened the file could not read the amount or the payee that was paid.

**Cause.** A column counted as hidden only below a width of 2.5 digits.

**Fix.** The shown text's width is estimated from its characters and its font size, and compared with the column's. Text that
shrinks to fit is accepted.

The first estimate was a lower bound. It is now fitted to LibreOffice 7.4, which rendered 13 numbers and formats in columns of 25 to 124 pixels,
in Calibri 11 (as Carlito) and Arial 10 (as Liberation Sans), regular and bold. A separator takes half a digit, and the padding 0.55.

| Text | Widest column with `###`, in pixels: Calibri | Arial | Accepted from |
|---|---|---|---|
| 15.00 | 34 | 34 | 36 |
| 1,500.00 | 51 | 52 | 53 |
| 1,500,000.00 | 76 | 76 | 78 |
| 1,500.00 EUR | 78 | 82 | 69 |

**Open: the standard width.** LibreOffice shows 150,000.00 as `###` there too. Checking such columns was implemented, for every format but General, and undone: it refused the workbooks of seven
tests of files that must be paid, such as a report with a currency symbol. Libraries leave widths unset, so programs that write a correct payroll would stop paying.

**Open: other fonts.** The width of letters, and of a cell in another typeface than the default, depends on the fonts of the machine that opens the file. The last row shows it: a limit of 83 pixels
refuses columns that are legible in Calibri, and any lower one accepts `###` in Arial. A table of glyphs per typeface would narrow this, and was not built. Excel was not measured.

**Cost.** Such a workbook needs a wider column. That includes one within 2 pixels of its text.

**Risks.** A refusal pays nothing. It could refuse a legible workbook, so each case is also tested with a column that is 2 pixels wider.

**Test.** In `crates/payroll/tests/files/`: `a_number_that_is_too_wide_for_its_column_is_refused` and `a_number_is_refused_at_the_widest_column_in_which_libreoffice_hides_it`.
Expected to fail: `known_issue_a_number_that_is_too_wide_for_the_standard_width_is_accepted` and `known_issue_a_number_whose_letters_are_barely_too_wide_is_accepted`.
