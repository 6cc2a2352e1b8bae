# A statement that spanned a recovery kept a lost balance

- **Found by:** a model tester of the core. Version 0.2.0 has it too.
- **Showed as:** 16 clients polled a statement while a recovery lost a credit of 700. Twelve got a new cursor instead of a 400, and all their later pages had the balance 1706 instead of 1006.
- **Cause:** An oldest-first page, also of a CSV export, took three reads: the cursor's anchor, the page and the next anchor. A read that was resent through the outage was answered by the recovered history, so the new cursor had the lost balance and a valid anchor. `stream_statement` verified nothing between pages.
- **Options:** Verifying the old anchor again misses a page that itself holds the lost line. Comparing the shard's recoveries before and after adds two reads to each page.
- **Fix:** `GetAnchoredStatement` returns the page and both anchors' stamps from one view of the history. The stream compares each page's start with the previous page's end, and fails with `Unavailable` if they differ. Cursors keep their form.
- **Cost:** A new query in the binary protocol. A page takes one request instead of up to three, so the reads of two archived anchors share the page's timeout. The stream now reads those anchors too. A wrong cursor that 0.2.0 has issued is not detected.
- **Tests:** `a_statement_cursor_never_carries_a_lost_balance_into_the_recovered_history` and `a_statement_stream_fails_if_a_recovery_removes_a_line_that_it_has_returned`.
