# A rounded external id paid another account

- **Found by:** a model tester of 0.4.0.
- **Showed as:** A spreadsheet saved 3171234567890453 as 3171234567890450, which was another account's id.
- **Cause:** Only account ids and references were checked for the loss of digits after the 15th.
- **Fix:** For an id of 16 digits that ends with 0, the guard looks up the 14 ids that truncate or round to it. A longer id has 149 or more, so a file is refused if one has only zeros after its 15th digit.
- **Cost:** 14 more lookups for such a row. A longer id of that form needs its `account`, or `--trust-columns`.
- **Test:** `the_right_total_does_not_excuse_a_wrong_asset_payee_or_name`, `a_long_external_id_with_15_significant_digits_is_refused`.
