# The feed retried a slow read at the same length

- **Found by:** a model, as a lead from the code.
- **Showed as:** Against a mock shard that needs over 3 s for a page, the feed, and so the relay, delivered no event in 300 s.
- **Cause:** The background retry repeated the failed read unchanged, and pages left out its position until it succeeded.
- **Fix:** The retry grows from 256 events by factors of 4. If it stops short, pages within the failed range read at most the longest length that succeeded. That also delivers the blocks before a damaged object.
- **Cost:** Each further range first waits for two timeouts. The retry after an outage takes up to five reads instead of one.
- **Test:** `feed_shortens_a_read_that_exceeds_its_timeout`.
