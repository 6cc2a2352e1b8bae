# VZ3: a legible highlight is refused for the color of an unused section of its number format

- **Found by:** a model tester of payroll, on real nodes, with workbooks that LibreOffice rendered. It is a regression from the fix of [VP3](VP3-rule-with-both-colors-hides-paid-amount.md).
- **Showed as:** Under a white-on-red rule, 1250.50 with the format `[Red][<0]-#,##0.00;#,##0.00` was refused, although it is white on red. Nothing is paid wrongly.
- **Cause:** If a format has a condition, `get_color_indexes` returns the colors of its first three sections, and each is compared with the rule's fill.
- **Open:** A fix must choose the section for each value as spreadsheets do, and a wrong choice pays a hidden amount. That was not tried.
  A format without a condition, such as `#,##0.00;[Red]-#,##0.00`, is accepted.
- **Test:** `known_issue_a_highlight_is_refused_for_the_color_of_an_unused_section` in `crates/payroll/tests/files/workbook_visibility.rs`.
