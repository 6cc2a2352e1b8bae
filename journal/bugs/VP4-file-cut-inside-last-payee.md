# A file that was cut inside its last payee paid another account

- **Found by:** a model tester of 0.5.0. 0.4.0 has it too.
- **Showed as:** A file with the columns reference, amount and account lost two bytes, so the last payee 1234 read 123. The expected total and row count matched, and account 123 was paid.
- **Cause:** No total covers a payee. A last id without a line break was refused only if it ended with a digit and was clearly shorter than all others.
- **Fix:** If an unquoted payee cell ends the file, the ledger must have no other id that starts with it. The first fix refused every such file, although some spreadsheet programs save them. A row with both an account and an external id is exempt, since the ledger compares them. See [the decision](../payroll-control-total.md).
- **Cost:** Such a file takes a read of every account of its asset. If that finds another id or is not possible, the file needs a confirmation on the terminal or a final line break. No flag replaces those.
- **Changed checks:** `a_file_that_is_cut_off_inside_its_last_value_is_refused` and `a_formatted_file_gives_the_same_payments` required that such files are accepted. They now require the same payments once the line break is added, and the second also requires the refusal before. The last payee `3` after `21` and `122`, which was accepted, must be refused.
- **Test:** `no_total_confirms_a_payee_that_ends_the_file` and `a_payee_that_ends_the_file_is_paid_unless_another_id_starts_with_it`.
