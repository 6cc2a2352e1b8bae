# A search of a busy account's statement does not end

- **Found by:** a model tester, on real nodes, in 3 of 3 runs.
- **Trigger:** Three nodes are 60 ms apart, and an account receives about 360 payments/s from 64 connections. Search its statement, oldest first, by a `reference` or `code` with fewer matches than the limit. Closer nodes need a higher rate: at 10 ms and 850 payments/s, a search of 5,000 lines took 3.4 s. In the control, the payments stop first.
- **Showed as:** An HTTP request answers after 256 reads (32 s) with `has_more: true`, although the account has 13,000 lines. Python's `get_statement` and `iterate_statement` raise `UnavailableError`. `bursa statement --reference` ignores its timeout and reads until the payments pause. It then prints the opening balance of its last search only.
- **Promise:** `has_more` means that the search has read a million lines, and a call ends at its timeout.
- **Cause, before the fix:** `Client::search_statement` ends only at an empty page, and counts pages instead of lines. An account that gets a payment during each read has no empty page. The loops over `has_more` have no bound either: `python/src/bursa/_calls/statements.py`, `print_page` in `crates/cli/src/commands/statement.rs`, and `typescript/src/pages.ts`, which compares heights only on matching lines. `print_page` also drops the balances of the searches without a match.
- **Fix:** An oldest-first search of an open period reads the shard's event count after its first page, and ends there. `bursa statement` and Python keep the outer balance of a search that they continue.
- **Cost:** One more request for a search that outlasts its first page.
- **Test:** `a_search_of_a_busy_account_ends_after_the_lines_from_before_the_call`. The callers' balances need a million lines without a match, and have no test.
