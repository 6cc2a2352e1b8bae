# `statement --csv --to` omitted lines that landed while it waited

- **Found by:** a model tester of the clients, on real nodes.
- **Showed as:** With `--to` 4 s ahead of the shard, the command printed 16,384 of 18,000 lines and exited with 0.
- **Cause:** It read the event count that ends the export before the first page, which is what waits for that time.
- **Fix:** It reads the count after that page, as the HTTP route and Python do.
- **Cost:** None.
- **Test:** `a_csv_statement_has_the_lines_that_land_while_it_waits_for_the_end_of_its_period`.
