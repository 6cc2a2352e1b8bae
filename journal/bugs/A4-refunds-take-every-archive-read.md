# A4. One batch of refunds took every archive read

- **Found by:** a model tester with a record of requests.
- **Showed as:** With 100 ms per GET, 1,000 refunds of archived payments made another client's lookups fail for 30 s.
- **Cause:** Each seal repeats the reads of the refunds that wait, also those that still run, and they shared the permits of all other reads.
- **Fix:** Refunds have their own 6 permits, of the archive's 15 threads. Tracking each outstanding read was rejected: a remote shard's queries repeat too, and a bound covers both.
- **Cost:** Refunds of archived payments read with at most 6 threads per node.
- **Test:** `refunds_that_wait_for_a_slow_archive_leave_it_to_other_reads`.
