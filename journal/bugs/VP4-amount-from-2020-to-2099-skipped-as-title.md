# VP4: a year in its amount cell made a payment above the header a title

- **Found by:** a model tester of payroll, on real nodes.
- **Showed as:** `E0,9,2050.75 (see note)` above the header was neither paid nor listed.
- **Cause:** A cell with text counted as a date if any of its words was a number from 2020 to 2099. That also hid `1500 (May 2027)`.
- **Fix:** Such a cell could hold an amount if it has a number of at least 100 that is no year, period, date or time.
- **Risk:** No value is read differently. A title could be refused, so the test has periods, date ranges and times with zones.
- **Cost:** A title such as `Department,4,Unit 410 in 2027` is refused if account 4 exists, as `Department,4,Unit 410` was already.
- **Open:** `Bonus 2050`, `net 2050.10` and `50 in May 2027` are still skipped. Titles such as `Bonus 2027`, `Payroll 2027.10` and `Week 50 in 2027` have the same form.
- **Tests:** `a_year_does_not_hide_an_amount_in_its_cell` in `crates/payroll/tests/files/titles.rs` failed without the fix, with all seven cells `skipped as titles`.
  `known_issue_an_amount_that_resembles_a_year_above_the_header_is_skipped` shows the rest.
