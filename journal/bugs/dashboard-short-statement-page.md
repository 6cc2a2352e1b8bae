# The dashboard called a partial statement whole

- **Found by:** a model tester of the clients, as a lead.
- **Showed as:** "The whole statement", with no button for more, after a page that was shorter than its limit.
- **Cause:** The API may return a short page before the end. Only an empty page ends a statement.
- **Fix:** The dashboard reads until it has the lines that it asked for, or gets an empty page.
- **Cost:** One more request at the end of a statement.
- **Test:** `test_short_page_does_not_end_the_statement`, which shortens the pages in the browser.
