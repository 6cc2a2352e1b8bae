# VZ4: beside a year, some amounts are skipped, and some periods and times are refused

- **Found by:** a model tester of payroll, on real nodes, after the fix of [VP4](VP4-amount-from-2020-to-2099-skipped-as-title.md).
- **Showed as:** Above the header, a row with an existing payee is neither paid nor listed if its amount is `12 000 kr (mai 2027)`, `5'000.00 (Mai 2027)`, `1500.500 (May 2027)`, `May 2027-1500`
  or `20251 (May 2027)`. A title that names an account is refused for `Payroll 2027.14`, `Week 2027.52`, `28 Jan 2027 1430`, `2027-01-28 14:30:00,123` or `Thu Jan 28 2027 14:30:00 GMT+1000`.
  The refusals are a regression from that fix.
- **Cause:** `has_amount_beside_year` knows no space or apostrophe between groups of digits, no third decimal, no period above 13, and no `GMT` before an offset. It reads `20251` as a year and a month.
- **Open:** `2027.14` and `1430` are also amounts, and `20251` is also a period, so accepting one kind misreads the other. Patterns for the other forms were not tried,
  since each recent change to these patterns misread new cells. `--expected-total` detects a skipped payment, and clearing a title's payee cell avoids the refusal.
- **Tests:** `known_issue_an_amount_of_another_form_beside_a_year_is_skipped` and `known_issue_a_period_or_a_time_of_another_form_is_taken_for_an_amount` in `crates/payroll/tests/files/titles.rs`.
