# Payroll took an amount such as `R50` for the code of a title

- **Found by:** a model, in the fix of [UP4](UP4-legible-payroll-files-refused.md), of which it is a regression.
- **Showed as:** A row above the header with an existing payee and `R50`, `K5,000` or `R25 000` was neither paid nor listed. On three real nodes, each run exited with 0.
- **Cause:** `could_hold_amount` took any one or two capitals with a number below 100, or of the form 20xx, for a code such as `Q1`. It ignored the zeros that followed.
- **Fix:** Only [listed codes](../../docs/payroll.md) count. A letter that is also a currency symbol needs a number in its period's range, such as `Q1` to `Q4`.
  Two zeros beside a code, as in `Q2,000`, make it an amount. Such a row is refused if its payee exists.
- **Options:** A list of currency symbols would drop a payment for each one that it lacks, whereas a missing code only refuses a file. Accepting no code would undo UP4.
- **Risk:** It only refuses, so it cannot lose data or pay twice. It could refuse an ordinary title, so the test has 23 codes, versions and dates beside an account.
- **Cost:** A title or a signature with an existing payee and an unlisted code in the amount column, such as `Cost center,12,CC12`, is refused.
- **Not covered:** An amount that is exactly a listed code, such as `Q4` in quetzals or `P12` in pula, is still a title, like [a row without an amount](UL5-payee-skipped-as-title.md).
- **Tests:** `a_number_after_currency_letters_could_be_an_amount` in `crates/payroll/tests/files/titles.rs` failed without the fix, with `skipped as titles` and a list that began with `R50`, `R5`, `K5,000` and `R25 000`.
  `a_period_code_or_a_version_is_no_amount` has the titles, and `a_payment_that_resembles_a_title_or_a_signature_is_refused_if_its_payee_exists` runs the three amounts on real nodes.
  Expected to fail: `known_issue_an_amount_that_equals_a_period_code_is_skipped`.
