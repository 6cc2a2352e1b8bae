# X4. A hung archive stalled the feed of healthy shards for 3 s of every 6 s

- **Found by:** a model tester, on real nodes.
- **Showed as:** While one shard's unread events needed an archive that did not answer, every other page took 3 s.
- **Cause:** A failed read excluded its shard for only 3 s. The next page read it again, and waited for the timeout.
- **Fix:** One background task per shard retries the failed reads, and pages leave out a position until its read has succeeded. `FAILED_READ_DELAY` is gone.
- **Options:** Excluding every position up to the failed one would keep a reader from the intact events before a damaged object.
- **Cost:** Each reader's position waits once. A retry's events are dropped, and read again by the next page.
- **Test:** `feed_waits_for_a_hung_archive_only_once_and_resumes_when_it_answers`.
