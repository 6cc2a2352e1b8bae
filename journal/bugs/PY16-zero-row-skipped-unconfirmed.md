# A row of 0 was skipped unconfirmed

- **Found by:** a model tester of 0.4.0.
- **Showed as:** A row with an existing account and the amount `0` or `-` was skipped, and the run exited with 0.
- **Cause:** Zero amounts were exempt from the check of skipped payees.
- **Fix:** The exemption is gone, also above the header.
- **Cost:** Such a row needs `--skip-line`.
- **Test:** `the_payee_of_a_zero_amount_is_checked`, `the_right_total_does_not_excuse_a_wrong_asset_payee_or_name`.
