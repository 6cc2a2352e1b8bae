# Merged rows were skipped as totals

- **Found by:** a model tester of 0.4.0.
- **Showed as:** With the payee merged over two equal installments, the second passed for a subtotal, and half of the file was paid.
- **Cause:** A spreadsheet empties the covered cells, and an empty cell had no defect. A lone amount always counted as a total.
- **Fix:** A payment or a total whose reference or payee is merged with the row above is refused. A lone amount that repeats the single payment before it is refused too, since the CSV export of that sheet has no merges.
- **Cost:** The subtotal of a single row needs a label.
- **Test:** `an_amount_below_a_merged_payee_is_not_a_total`, `a_second_installment_without_its_payee_is_not_a_subtotal`.
