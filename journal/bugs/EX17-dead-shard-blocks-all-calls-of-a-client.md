# EX17. A stopped shard blocked all calls of a client

- **Found by:** a model.
- **Showed as:** With 25 calls per second for a stopped shard, holds on a healthy one took up to 24 s.
- **Cause:** A node holds such a request for 10 s, and all shards shared 100 open requests.
- **Fix:** Requests queue by the shards that they name. Of 256 slots, a queue gets one only while four are free for each that it has. The client reads `shard_count` once 32 requests are open. A first version asked one node for it, and failed when that was the stopped shard's last replica, which answers 503.
- **Cost:** One shard has at most 52 open requests instead of 100. Lists that name more than two shards share one queue.
- **Test:** `test_a_stopped_shard_holds_only_its_share_of_the_connections` in the clients' shared suite.
