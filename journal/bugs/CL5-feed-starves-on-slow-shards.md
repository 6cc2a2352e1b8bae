# CL5: the feed delivered nothing from slow shards, and `events --follow` exited in an outage

**Found by** a model tester of the clients, on real nodes. The exit was its lead.

**Showed as.** With syncs of 1 s, `/v1/events` delivered no event, while transfers and the shards' own feeds worked. `events --follow` exited with 4
once no shard was available, although it is documented to run until interrupted.

**Cause.** A read waits for a commit, and took 6 s. The feed abandoned each one after 3 s, which was also its limit for listing a shard as unavailable.
The command treated the feed's timeout as fatal.

**Options.** A longer fixed limit lets a dead shard delay pages. Only extending the background request for the head is not enough: the page's own read still
times out, and no reader is ever caught up.

**Fix.** The request for a head gets 10 s, and its latency is kept. A shard's limit is twice that latency, from 3 to 10 s. `--follow` warns and retries. It first
resolves `latest` to a position, since a retry with `latest` would skip events.

**Cost.** A slow shard delays a page by its latency. One that dies after a slow answer is listed after up to 10 s. A client that no shard has ever answered fails after
10 s instead of 3 s. A shard whose reads take over 10 s stays unavailable, as it is to every other request. The limit does not adapt to a slow archive.

**Test.** The `feed_` tests of `crates/client/tests/slow_shards.rs`, and `a_follower_continues_after_an_outage_of_every_shard`.
