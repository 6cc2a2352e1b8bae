# VP3: payroll paid an amount that a rule with both colors hid

- **Found by:** a model tester of payroll, on real nodes, with workbooks that LibreOffice rendered.
- **Showed as:** Under a white-on-red rule, an amount was invisible if it had the format `[Red]0.00`, red rich text, or a white color scale of lower priority. It was paid.
- **Cause:** A rule with both colors was taken to replace every color of its cell.
- **Fix:** Its fill is compared with the colors of the runs, and with those that the number format gives a positive number.
  If the format has a condition, those are the colors of three sections ([VZ3](VZ3-unused-red-section-refuses-highlight.md)).
- **Risk:** No value is read differently. A legible workbook could be refused, so the tests have `0.00;[Red]-0.00` and legible runs.
- **Cost:** Rich text with a black run is refused under a rule with a dark fill.
- **Open:** LibreOffice draws a color scale over the rule's fill at any priority. Comparing the two would refuse every white-on-red highlight over a scale that has white, with no remedy
  by reordering, as in [VP5](VP5-legible-highlights-are-refused.md). Telling them apart needs the scale's color for each value. That was not tried, and Excel was not available.
- **Tests:** The two `the_fill_of_a_rule_with_both_colors_is_compared_with_*` tests in `crates/payroll/tests/files/workbook_visibility.rs` failed without the fix, with
  `Ok([("00123", 30), ("77", 150000)])`. `known_issue_a_color_scale_hides_the_text_of_a_rule_of_higher_priority` shows the rest.
