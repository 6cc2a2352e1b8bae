# Payroll refused legible workbooks and ordinary titles

- **Found by:** a model tester of the fixes of [UL1](UL1-workbook-row-hidden-by-color.md) and [UL5](UL5-payee-skipped-as-title.md), on real nodes and in LibreOffice.
- **Showed as:** `check` refused a white total on dark blue under a color scale or banding, red text above 10,000 with a red fill below 100,
  and the titles `Month,1,FY27`, `Cost center,12,Q1` and `Department,4,Page 1 of 1`. Nothing was paid wrongly.
- **Cause:** A total had to be legible. Every rule counted as matching every cell. Any digit in a title's amount cell counted as an amount, and small numbers are accounts.
- **Fix:** A total is treated like the other rows that are not paid, and must still match. The color of a rule that compares a number with constants
  applies only if the number could match. Codes such as `Q1` and ordinals such as `Page 1 of 1` are no amounts. The remaining refusals name the cause and the remedy.
- **Options:** Never pairing the colors of two rules would pay a row that two matching rules hide. Taking every cell that starts with a letter for text would drop `ca. 25` and `Bonus 50`.
- **Risk:** No value is read differently, so nothing is paid twice. A wrong comparison could pay a hidden row, so each operator is tested on both sides of its bound,
  with floating-point error and with operands that are no constants. An illegible payment could pass as a total, so that row is tested with a payee and with a wrong sum.
- **Cost:** An amount such as `R50`, `K5,000` or `R25 000` above the header passed for a code, until [a later fix](amount-with-currency-letter-skipped-as-title.md).
- **Still refused:** Rules with clashing colors that exclude each other by formulas, or on text cells. A payment in white text under a scale that has white in it. A title with an existing payee and another number.
- **Tests:** `a_control_total_need_not_be_legible_but_must_match`, `a_rule_that_compares_with_constants_colors_only_the_numbers_that_match` and `crates/payroll/tests/files/titles.rs`.
  Each fails without its part of the fix: the first two with `has a conditional format that could give its text the color of its background` for D6 and D5, and `a_period_or_a_page_number_is_no_amount` with `FY27`.
