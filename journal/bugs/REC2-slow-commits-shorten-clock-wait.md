# REC2. With slow commits, a time up to 5 s ahead was not waited for

- **Found by:** a model tester of the record.
- **Showed as:** With syncs of 600 ms, an `as_of` 4.9 s ahead got a 400, and a statement was returned before its `to`.
- **Cause:** `wait_for_clock` compared the delay from the entry's stamp, which precedes the commit, with what remained of 5 s after the commit. A statement also ignored that the wait had timed out.
- **Fix:** Only the distance from the shard's clock decides whether a time is too far ahead. The 5 s run from the end of the first read to the start of the last. If the shard has then not reached the time, `as_of` and `to` fail with a timeout (503).
- **Options:** Waiting until the call's deadline would delay an export, which ends at the time of a shard whose clock has stopped.
- **Cost:** While a shard's time stands still, a time within 5 s ahead of it gets a 503 after 5 s, instead of a 400 or the lines so far.
- **Test:** `a_time_within_the_skew_is_waited_for_at_any_commit_latency` and `a_clock_that_stops_within_the_skew_is_a_timeout` in `crates/client/src/past.rs`.
