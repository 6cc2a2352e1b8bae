# VP5: a legible highlight below another conditional rule is refused

- **Found by:** a model tester of payroll, as a regression of [an earlier fix](rule-hides-text-on-fill-of-another-rule.md).
- **Showed as:** Workbooks with a white-on-red rule below gray banding, below a rule for red text that excludes it, or below a white-to-green scale were refused.
- **Cause:** Formulas, duplicate rules and the position of a value on a scale are not evaluated, so the rules count as matching together.
- **Open:** None of the three can be accepted safely without that evaluation, and undoing the earlier fix would pay hidden rows. The message now names the remedy: move the rule with both colors to the top.
  Above a scale that has the text's color, that order is [accepted but illegible in LibreOffice](VP3-rule-with-both-colors-hides-paid-amount.md).
- **Tests:** `known_issue_a_rule_with_both_colors_is_refused_below_a_rule_that_excludes_it` in `crates/payroll/tests/files/workbook_visibility.rs`.
  `a_rule_with_both_colors_is_compared_with_the_rules_of_higher_priority` checks the message.
