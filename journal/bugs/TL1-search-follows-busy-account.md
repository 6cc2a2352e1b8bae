# A search of a busy account's statement does not end (open)

- **Found by:** a model tester, on real nodes, in 3 of 3 runs.
- **Trigger:** Three nodes are 60 ms apart, and an account receives about 360 payments/s from 64 connections. Search its statement, oldest first, by a `reference` or `code` with fewer matches than the limit. Closer nodes need a higher rate: at 10 ms and 850 payments/s, a search of 5,000 lines took 3.4 s. In the control, the payments stop first.
- **Showed as:** An HTTP request answers after 256 reads (32 s) with `has_more: true`, although the account has 13,000 lines. Python's `get_statement` and `iterate_statement` raise `UnavailableError`. `bursa statement --reference` ignores its timeout and reads until the payments pause. It then prints the opening balance of its last search only.
- **Promise:** `has_more` means that the search has read a million lines, and a call ends at its timeout.
- **Cause:** `Client::search_statement` ends only at an empty page, and counts pages instead of lines. An account that gets a payment during each read has no empty page. The loops over `has_more` have no bound either: `python/src/bursa/_calls/statements.py`, `print_page` in `crates/cli/src/commands/statement.rs`, and `typescript/src/pages.ts`, which compares heights only on matching lines. `print_page` also drops the balances of the searches without a match.
- **Fix to try:** Stop at an end index that is read at the start, as `stream_statement` does, and count lines. Keep the first search's outer balance in `print_page`. No fix has been attempted.
- **Test:** `known_issue_a_search_follows_the_new_lines_of_a_busy_account`. Its mock cluster will have to answer the read of the end index. The callers' loops and the printed balance have none.
