# The checks for shifted and split amounts assumed two decimals

- **Found by:** a model tester of 0.4.0.
- **Showed as:** With 0, 3 or 8 decimals, an amount that a stray delimiter had moved into a note went unnoticed, and the cell before it was paid.
- **Cause:** Only a number with exactly two decimal places counted as an amount.
- **Fix:** The checks of shifts, splits, cuts, joined rows and titles take the asset's decimals. Without decimals, any number but a year in the text column after the amount is suspect.
- **Cost:** More files need `--expected-total` or `--trust-columns`.
- **Test:** `a_shifted_or_split_amount_is_refused_in_every_asset`.
