# Payroll paid `1 250,500` 1,000 times over with three currency decimals

- **Found by:** a model tester of the clients, on real nodes. 0.2.0 has the same parser.
- **Showed as:** A comma-separated file with quoted French amounts paid 1250500.000 instead of 1250.500, with no flag.
- **Cause:** Such a file implies a decimal point, and one number could mix spaces and commas as thousands separators. A wrong `--decimal-separator` did the same.
- **Fix:** A number that has a space or an apostrophe between groups may not also have a comma or a point there.
- **Options:** Reading that cell with a decimal comma would leave `900,500` in the same file a thousand times too large.
- **Cost:** Such a file needs `--decimal-separator comma`, which the refusal names.
- **Test:** `a_second_kind_of_group_separator_is_refused`.
