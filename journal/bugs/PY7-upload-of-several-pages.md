# PY7, PY19. An upload of several pages misreported its effect, and kept old pages

- **Found by:** a model tester of payroll.
- **Showed as:** An upload raised `ApiError` after it had replaced a page, and the commit paid a payee of the refused version. A shorter correction kept the last page of the first upload, so every commit got 409.
- **Cause:** Python and TypeScript passed on the refusal of any page, and wrote only the pages that the new rows fill.
- **Fix:** A refusal after the first page is `UnavailableError`. Later pages are emptied while the draft has more rows than its `row_count`.
- **Rejected on reading:** Always emptying the later pages would break programs that upload parts concurrently with `first_page`.
- **Cost:** None for a first upload. A correction must change the terms before it uploads the rows.
- **Test:** `test_an_upload_reports_the_pages_that_it_has_replaced_and_empties_later_ones` in the clients' shared suite.
