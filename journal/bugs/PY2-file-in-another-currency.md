# A payroll file in yen was paid in euros

- **Found by:** a model tester of 0.4.0.
- **Showed as:** A file that said JPY in a column, its amounts or its header paid 250,000.00 EUR for 250000, with the right total.
- **Cause:** The reader compared labels only with each other, and did not know the header `asset`.
- **Fix:** It gets the payer's asset and the ledger's others. A label in an amount, a total, the amount's header, a title or a currency column must fit the payer's code. A first asset without a code accepts any label that fits no other asset.
- **Cost:** A currency column with a word such as `Euro` needs the code. So does `$` for an asset such as `USDC`.
- **Test:** `a_file_in_another_asset_is_refused`.
