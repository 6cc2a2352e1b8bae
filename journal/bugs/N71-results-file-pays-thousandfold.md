# N71: a results file paid 1,000 times each amount

**Found by.** A model tester of payments.

**How it showed.** With three currency decimals and `--decimal-separator comma`, a run that was resumed from its results file read
`12.500` as 12,500.

**Cause.** The results file always has a decimal point, but was read with the flags of its source. `--column` and `--sheet` had
the same flaw: `--column reference=id` would have given every row a new id.

**Fix.** A results file is recognized by its header. It is read with its own columns, and an amount that is exactly as Bursa
writes it has a decimal point. If its header was edited, such an amount in a comma-separated file is refused under the comma flag.

**Options.** Writing the flag's separator moves the error to a rerun without the flag. Padding to four decimals changes the
output, and leaves the files of 0.2.0 dangerous.

**Cost.** A comma-separated file with three currency decimals can no longer write 12,500 as `12.500`.

**Test.** `a_results_file_gives_the_same_rows_under_any_options` and
`a_decimal_comma_does_not_multiply_an_amount_that_the_delimiter_gives_a_point` in `crates/payroll/tests/files/`.
