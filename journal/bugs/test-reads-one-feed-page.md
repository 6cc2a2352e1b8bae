# A test took one page of the feed for the whole feed

- **Found by:** CI, at a load average of 200. The product was not at fault.
- **Showed as:** `a_reference_is_shown_as_text_on_both_statements_and_in_the_feed` saw one of a transfer's two events.
- **Cause:** A page does not wait for every shard once one has events. Only a page without events and without `unavailable_shards` means that the reader is caught up.
- **Fix:** The test reads until that page. No other test reads a single page for its events.
- **Cost:** None.
