# N50. A long archived statement failed every time

- **Found by:** a model tester of the storage.
- **Showed as:** With 100 ms of store latency, the CSV export of 4,352 scattered lines always ended early.
- **Cause:** A page of 16,384 lines had one timeout, and each attempt started over.
- **Fix:** A page that reads the archive ends once it has read 512 blocks and has 1,000 lines. The Rust client took a short newest-first page as the last, and no longer does. A time budget was rejected, since the core has no clock.
- **Cost:** More requests per export. A page still takes about 40 round trips (computed), so above about 250 ms of latency an export fails as before.
- **Test:** `a_page_of_archived_lines_takes_a_bounded_number_of_reads_and_skips_none`.
  [KC20](KC20-archived-page-round-trips.md) has since shortened the page.
