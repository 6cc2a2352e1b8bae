# A trace of a payroll id decoded every row of its payer's runs

- **Found by:** a model.
- **Showed as:** By reading the code: one trace could decode 12 million rows, and thousands could each hold a copy of the runs' page lists and pending rows.
- **Cause:** The search decoded all five columns of each pending row, and its plan cloned each unfinished run on the core thread.
- **Fix:** It unpacks one column of the ids. All searches of a payer share one copy of its runs until one of its batches changes. The scan threads charge a job its real time.
- **Cost:** That copy is not counted in the payer's limit. The time of a search was not measured.
- **Test:** `searches_for_an_unpaid_row_share_one_copy_of_the_runs_until_they_change`.
