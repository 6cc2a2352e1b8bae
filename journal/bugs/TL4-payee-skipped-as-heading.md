# Payroll skipped an existing payee as a heading or a total

- **Found by:** a model tester of the clients, on real nodes.
- **Showed as:** `EMP 002,Ann Lee,` with a forgotten amount counted as a heading. The employee `suma`, whose amount equalled the sum above, counted as a total. Both runs exited with 0.
- **Cause:** The text alone decided, and these rows look the same as real headings and totals.
- **Fix:** The check looks up the external ids of such rows, and refuses those that have an account.
- **Options:** More rules on the text would refuse real headings, and still miss some names.
- **Cost:** One more lookup for a file with such rows. A heading that is also an account's external id must be deleted.
- **Follow-up:** A dead shard or `--allow-partial` still hid such a payee ([TP2](TP2-dead-shard-hides-skipped-payee.md)).
- **Test:** `a_row_that_resembles_a_heading_or_a_total_is_refused_if_its_payee_exists`.
