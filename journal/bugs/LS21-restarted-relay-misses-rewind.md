# LS21. A restarted relay missed a rewind of events that it had delivered

- **Found by:** a model tester.
- **Showed as:** The receiver accepted part of a page, the relay stopped, and a recovery removed those credits. The restarted relay went on without an error.
- **Cause:** Only the cursor before the page was stored.
- **Fix:** The file `progress` gets the page's end before its first request. After a restart, a shard's events are delivered only if the shard still has that end. The check waits for the shard's
  next event, which a recovery always adds, so a shard that is down delays no other.
- **Cost:** One durable write before each page, and one more when the relay is caught up. The relay also stops for a removed event of that page which the receiver had yet to accept.
- **Test:** `a_restarted_relay_stops_at_a_rewind_of_a_partly_delivered_page`.
