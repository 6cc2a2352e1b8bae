# TF2: a payer's cancel needed archived lines from before its id

- **Found by:** a model tester of the cancel's fixes.
- **Showed as:** While the archive hung, each cancel was a 503 after 8 s, although the statement since the id was local and empty.
- **Cause:** The required search ends at the newest page, so it needs that page. The page reached back to 10 s before the id, where the lines were archived.
- **Fix:** The newest page starts at the id's time. The 10 s before it are a separate, optional read.
- **Rejected:** Dropping that read. A hung archive blocks each page that reaches into it, so the other optional reads can miss a local credit whose id is a few seconds ahead.
- **Cost:** One more read per cancel of a version 7 id. Those 10 s are skipped after 5 s like all earlier lines, so a payee whose credit is among them and unreadable gets `cancelled`, as documented, instead of a 503.
- **Test:** `cancel_needs_no_archived_line_that_directly_precedes_its_id` and `cancel_searches_the_ten_seconds_before_its_id_while_the_archive_hangs`.
- **Rerun:** On three real nodes with a hung archive, three of three cancels were 200 after 5.0 s.
