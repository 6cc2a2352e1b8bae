# VQ2. A row is paid although a rule and a number format hide its name (open)

- **Found by:** a model tester of the fix of [VZ5](VZ5-text-section-color-hides-paid-amount.md), on real nodes. It is a regression of that fix.
- **Shows as:** A name has the format `0;-0;0;[White]@`, and a rule with a white font. The row is paid, where `3248659` refused the file. Its account and amount are visible.
- **Cause:** `find_color_defect` returns `Invisible` before it reads the rules. A name column ignores that defect, as it does for any name that only its own style hides.
- **Fix:** None was tried. The fix of VZ5 stays, since that bug paid a hidden amount.
- **Test:** `known_issue_a_name_that_a_rule_and_its_number_format_hide_is_paid`.
