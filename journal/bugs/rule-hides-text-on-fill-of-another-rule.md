# Payroll paid a row that one conditional rule hid on the fill of another

- **Found by:** a model, as the remainder of [UL1](UL1-workbook-row-hidden-by-color.md).
- **Showed as:** A row had one rule for red text, and a later one for white text on red. On three real nodes, the run paid it and exited with 0.
- **Cause:** A rule with both colors was judged alone. Excel takes each property from the first matching rule that sets it, which gives red on red. That was not rendered here.
- **Fix:** Each rule keeps its `priority`. One with both colors is also judged with each earlier rule that sets one color and has no `stopIfTrue`.
- **Options:** Ignoring the priority would refuse a white-on-red highlight above light banding, which is legible.
- **Risk:** No value is read differently, so nothing is lost or paid twice. A legible workbook could be refused. The tests have the reverse order, `stopIfTrue`,
  inverse pairs, comparisons that do not match, and 100 copies of two rules, which count as two.
- **Cost:** Rules with both colors now count toward the 32 conditional colors of a cell. As for other rules, two formulas that exclude each other count as matching together.
- **Tests:** `a_rule_with_both_colors_is_compared_with_the_rules_of_higher_priority` in `crates/payroll/tests/files/workbook_visibility.rs` failed without the fix,
  with `Ok([("00123", 30), ("77", 150000)])` instead of a refusal. `legible_combinations_of_rules_with_both_colors_are_accepted` has the counterparts.
