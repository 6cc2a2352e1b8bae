# A refused `payroll run` left an earlier batch's results

- **Found by:** a model tester of the clients, on real nodes.
- **Showed as:** February was refused for lack of funds, and the `--results` file still listed January's rows as `credited`.
- **Cause:** One of the two paths that refuse a run returned without writing the file.
- **Fix:** Both write it.
- **Cost:** None.
- **Test:** `a_refused_run_replaces_the_results_of_an_earlier_batch`.
