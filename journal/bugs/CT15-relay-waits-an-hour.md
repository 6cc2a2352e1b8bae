# `Retry-After` held up the relay for an hour

- **Found by:** a model.
- **Showed as:** One 503 with `Retry-After: 3600` stopped every shard for that long, although the manual gives 60 s as the longest delay.
- **Cause:** The header had its own limit of 3,600 s.
- **Fix:** It has the limit of the backoff.
- **Cost:** A receiver that asks for a longer pause gets up to `--concurrency` requests a minute.
- **Test:** `relay::retry_after_delays_a_delivery_by_at_most_a_minute`.
