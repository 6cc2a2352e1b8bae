# Payroll paid workbook rows that their colors hid

- **Found by:** a model tester of the clients, on real nodes and in LibreOffice 7.4.
- **Showed as:** A run paid a row that was rendered as an empty bar: black text on a solid fill without `fgColor`, on a gradient or on an indexed color, or under a conditional rule.
  `check` also accepted a rich-text run in its cell's fill, a color scale that ends in black, an indent beyond the column, and a text amount `12500` that its neighbor cut to `125`.
- **Cause:** Each format was compared with black on white, not with the other formats of its cell. A color that was not resolved counted as contrast. Only numbers were measured.
- **Fix:** Every color is resolved to RGB, with the whole palette of ECMA-376 18.8.27 or the workbook's own. Each text color that a cell can have is compared with each background that it can have.
  Text amounts are measured against their column and its empty neighbors, and an indent counts as three spaces per level (18.8.1).
  The palette is that of openpyxl's source. Automatic pattern colors, the indexes 64 and 65, indents and overflow were checked in LibreOffice's rendering, but not in Excel.
- **Options:** Refusing every gradient, indexed color or color scale would refuse ordinary workbooks. So would measuring references and payees that are text.
- **Risk:** No value is read differently, so nothing is paid twice. An ordinary colored workbook could be refused, so each test has visible counterparts.
- **Cost:** Only [comparisons with constants](UP4-legible-payroll-files-refused.md) are evaluated, so under other conditions a rule with a red font and another with a red fill on one cell are refused even if they exclude each other. The styles are read twice.
- **Not covered:** Text amounts have the [tolerances of numbers](W2-number-too-wide-for-its-column.md). A rule that sets both colors needed [a later fix](rule-hides-text-on-fill-of-another-rule.md).
- **Tests:** `crates/payroll/tests/files/workbook_visibility.rs`, with a `known_issue_*` test for each case that is not covered.
