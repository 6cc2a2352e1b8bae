# A payroll file that was cut off was paid

- **Found by:** a model tester of 0.4.0.
- **Showed as:** A file that ended after four of six rows paid those and exited with 0. Cut inside `1800`, it paid 18.00. Known before as KA16.
- **Cause:** `--expected-total` was optional, and the check for a cut allowed the last amount one digit less than the others.
- **Fix:** `run` and `check` need `--expected-total` or a row with the total of the whole file, and `run` may ask on a terminal instead. `--without-total` waives that. Any last amount without a line break that is shorter than all others is refused, and so is a wrong total above the header. See [the decision](../payroll-control-total.md).
- **Cost:** Scripts without a total stop with exit code 2.
- **Test:** `a_run_pays_only_against_a_control_total`, `no_part_of_a_file_with_a_total_row_is_paid`, `a_file_that_shows_its_cut_is_refused_without_a_total`, and `test_a_text_file_without_a_total_needs_a_confirmation`.
