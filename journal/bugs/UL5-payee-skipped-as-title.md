# Payroll dropped an existing payee as a title or a signature

- **Found by:** a model tester of the clients, on real nodes, in the fix of [TL4](TL4-payee-skipped-as-heading.md).
- **Showed as:** `Ann Lee, 2500` and `Total Energies,2500.00`, which a sort had moved above the header, were neither paid nor listed. `Stand by,cy,1500*` was listed as `no_amount`. Each run exited with 0.
- **Cause:** The lookup of skipped payees saw only the rows below the header, and none whose reference looked like a label.
- **Fix:** The lookup covers titles and labelled rows whose amount cell has a number other than a date or [an ordinal](UP4-legible-payroll-files-refused.md), and the `account` column too.
- **Options:** More rules on the text would miss other names. Looking up every title would refuse `Contact,Ann Lee`, and `Year,2027` where external ids are numbers.
- **Risk:** It only refuses, so it cannot pay twice. It could refuse an ordinary file. The test has titles and signatures that name an employee, the payer, a year and the row count.
- **Cost:** A title with a number beside a payee needs that payee's shard. A row above the header that names a payee but has no amount is still a title.
- **Test:** `a_payment_that_resembles_a_title_or_a_signature_is_refused_if_its_payee_exists`, and `known_issue_a_payee_without_an_amount_above_the_header_is_skipped`.
