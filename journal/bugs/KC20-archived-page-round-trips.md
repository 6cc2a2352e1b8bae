# KC20. A long archived statement failed at a store latency of 300 ms (partly fixed)

- **Found by:** a model, while it fixed [N50](N50-archived-statement-never-completes.md).
- **Showed as:** A page took 35 round trips to the store, even as a resend.
- **Cause:** It ended only after 512 blocks and 1,000 lines. A newest-first page also started each batch of segments with a window of 4.
- **Fix:** It ends after 128 blocks and 100 lines, and windows no longer shrink. In the test, a first page takes 14 round trips oldest first, and 26 newest first. The second number was 42 with only the smaller page.
- **Cost:** A sparse statement takes up to ten times as many requests. A page of the default length [is full again](default-statement-page-ends-early.md). At a latency of 100 ms, N50's export of 4,352 lines takes 33 s instead of 19 s (two exports each, on a loaded machine, and a debug against a release build). The Rust client of 0.4.0 keeps no checkpoint of such a page, so its retried cancel starts its search again.
- **Test:** `a_page_of_archived_lines_fits_its_timeout_at_a_store_latency_of_300_ms`. Expected to fail: `known_issue_a_page_of_archived_lines_times_out_at_a_store_latency_of_800_ms`.
