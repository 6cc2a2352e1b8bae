# A large shard installed snapshots for ever under load (HL5)

- **Found by:** a model tester of 0.4.0.
- **Showed as:** A follower with a lost disk, on a link that carried the load with room to spare, installed one snapshot after another until the load fell.
- **Cause:** The leader cut its log at twice `log_cache_mib`, also past the snapshot that the follower was fetching. So the transfer had a time limit that did not grow with the state.
- **Fix:** The bytes of state that followers have fetched, less one `log_cache_mib`, raise that limit, by up to 512 MiB per node. A link that can carry the load delivers the state faster than the log grows, and a follower that fetches nothing gets nothing. The allowance ends once the log is back within its share.
- **Not chosen:** Serving entries from the WAL, which holds all shards' entries and is cut by checkpoints; a spill file, which needs asynchronous reads inside Raft's storage and a policy for full disks.
- **Cost:** Up to 512 MiB of a leader's memory during a rebuild.
- **What remains:** A rebuild still starts over if the log grows by more than about 700 MiB during one transfer. A higher `log_cache_mib` raises that.
- **Test:** `a_follower_needs_one_snapshot_although_the_log_outgrows_its_limit_during_the_transfer`, which needed more than one snapshot per shard without the fix.
