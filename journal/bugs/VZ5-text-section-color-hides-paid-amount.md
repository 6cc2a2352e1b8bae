# VZ5: payroll paid an amount that the color of its format's text section hid

- **Found by:** a model tester of payroll, on real nodes, as a remainder of [VP3](VP3-rule-with-both-colors-hides-paid-amount.md).
- **Showed as:** The text `5000.00` with the format `0.00;-0.00;0;[Red]@` was invisible under a white-on-red rule, and was paid. So was text with `[White]@` there on a white cell.
- **Cause:** Only the colors of the sections for numbers were read.
- **Fix:** For a value that is text, the color of the section that formats it is compared with every background, like that of a run of rich text.
- **Risk:** No value is read differently, and no comparison is dropped. A legible workbook could be refused, so the test has numbers with the same formats, and legible text.
- **Test:** `the_color_of_the_text_section_of_a_number_format_applies_only_to_text` in `crates/payroll/tests/files/workbook_visibility.rs` failed without the fix, with `Ok([("00123", 30), ("77", 150000)])`.
