# A total row in yen confirmed a payroll in euros

- **Found by:** a model tester of 0.5.0, as a gap in the fix of [PY2](PY2-file-in-another-currency.md).
- **Showed as:** A file that ended with `Total JPY,,560000` paid 560,000.00 EUR without any option. So did one with `Amounts in JPY` below its header, given `--expected-total`.
- **Cause:** Only the amount of a total row was checked against the payer's asset, and only the notes above the header.
- **Fix:** Every heading, note and total row is checked as a title is, and words now end at any punctuation. In the label of a grand total, lowercase codes and words such as `MAD` count too.
- **Cost:** A heading such as `PHP team` needs `--skip-line`, as the message says.
- **Test:** `a_total_or_a_note_in_another_currency_is_refused`.
