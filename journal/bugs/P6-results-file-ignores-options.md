# P6, P8: an edited results file ignored its options

**Found by.** A model tester of payroll.

**How it showed.** `--column amount=difference` on a results file with that added column paid 1010.00 instead of 10.00. With three
decimals and `--decimal-separator comma`, `1.250` beside `1.100,500` paid a thousandth.

**Cause.** The fix of N71 dropped the options for every file with the results header, edited or not.

**Fix.** Such a file is refused if `--column` selects an added column, or if the two readings of an amount differ and the file
shows an edit. Honoring only some flags was rejected: `reference=id` from the original file would then be dropped silently beside
one that is used.

**Cost.** With three decimals, a results file that was saved with semicolons is refused under `--decimal-separator comma`.

**Test.** `an_edited_results_file_is_refused_if_it_would_ignore_an_option`.
