# E6. Payroll skipped an employee whose amount was an error value

- **Found by:** a model tester of the clients.
- **Showed as:** `Team 4,ann,#N/A` was listed as a heading, the other rows were paid, and the exit code was 0.
- **Cause:** An error value counted as blank, and any reference with a word such as "team" counted as a label.
- **Fix:** A row that names anyone and has an error value or `####` is refused. A label is one such word, with at most "by" or "on".
- **Cost:** Some headings of two cells, such as `Team 4,Sales`, are refused and must be deleted.
- **Test:** `a_row_that_could_be_a_payment_is_never_skipped`.
