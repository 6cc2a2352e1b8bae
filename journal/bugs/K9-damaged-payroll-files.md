# K9: cut-off files, split cents and lost line breaks were paid (partly open)

**Found by.** The review of [the file reader](../payroll-files.md), by a model.

**How it showed.** A file cut inside its last amount, `1234;50` before a numeric column, and a lost line break among plain numbers
were paid with other amounts.

**Cause.** Each row is valid by itself.

**Fix.** Each is now compared with the other rows. A last amount or payee without a line break is refused if it has fewer
decimals, or is clearly shorter. A whole amount before two digits is refused if all other amounts have cents, and they are padded
or that column is otherwise empty. Ignored numbers are refused if they are as long as their row's reference and payee, and no
other row's are.

**Options.** The rest cannot be fixed by any reader: `a,1,80 / b,2,900 / c,3,125` is both a cut-off file and an intact one, so
refusing the first refuses the second. Requiring the last line break rejects the files of many editors and scripts, and still
misses a cut at a line's end. The first version refused any last value that was the shortest, which rejected an ordinary sample
with the accounts 21, 122 and 3. It also counted missing cells after a payee, which the property test refuted at seed 174.

**Cost.** Some intact files now need a last line break, `--expected-total` or `--trust-columns`, such as one without that line
break whose amounts are 10.50 and 20.

**Test.** `a_file_that_is_cut_off_inside_its_last_value_is_refused`,
`cents_in_a_numeric_column_are_refused_if_the_other_amounts_have_cents`,
`a_lost_line_break_among_plain_numbers_is_refused_if_its_values_stand_out` and, for the rest,
`known_issue_some_damage_gives_an_ordinary_file` in `crates/payroll/tests/files/`.
