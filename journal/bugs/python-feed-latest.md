# The Python feed skipped events after `cursor="latest"`

**Found by** a model.

**How it showed.** `follow_feed(cursor="latest")` never yielded transfers that were saved after the call.

**Cause.** The first request was a long poll that named `latest`. If it failed, the next node resolved `latest` again, after the events
in between. `follow_feed` was also a generator, so it sent nothing until the first `next`.

**Fix.** A request that names `latest` does not wait, and `follow_feed` sends it before it returns. After a page with
`unavailable_shards` the client [probes another node](python-feed-rotation.md), since a node that reaches only some shards still answers 200.

**Options.** Empty pages were not the cause: their `next_cursor` was kept. The Rust client, and with it `bursa events`, resolves `latest`
once in the caller's process, before it waits.

**Cost.** One more request when a feed starts at `latest`.

**Test.** The four feed tests in `python/tests/test_outcomes.py`, such as `test_a_failed_long_poll_from_latest_skips_no_event`.
