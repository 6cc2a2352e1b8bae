# A statement search waited for a commit (SP5)

- **Found by:** a model tester of 0.5.0, on real nodes. No release had it.
- **Showed as:** With syncs of 200 ms, a search of a one-line statement took 943 ms instead of 5. With stalled disks it got 503.
- **Cause:** The [fix for busy accounts](TL1-search-follows-busy-account.md) took its end from the shard's status, which only a commit confirms.
- **Fix:** The end comes from the newest line of the statement, which is an ordinary read, and only after a second page with lines.
- **Test:** `a_search_of_a_busy_account_ends_after_the_lines_from_before_the_call`, whose mock no longer answers a status.
