# EX14, EX24. Requests to a dead shard held the memory of the healthy ones

- **Found by:** a model tester of resource limits.
- **Showed as:** With 4 of 64 shards down, a node paid 48% of the transfers between healthy shards, and answered 27% of their statement pages on time. The rest got 503 or waited.
- **Cause:** A batch kept the memory of all its rows, and a statement that of its whole `limit`, for the 10 s that it waited for a leader.
- **Fix:** What waits for a stalled shard is [charged to that shard](../client-memory.md). Beyond its share, a request stops waiting after 250 ms. Both figures are now 100%.
- **Cost:** Under heavy load, some requests get `unknown` or 503 during a failover instead of waiting it out.
- **Tests:** `batches_with_a_row_of_a_stalled_shard_leave_memory_for_the_later_ones`, `statements_of_a_stalled_shard_leave_memory_for_the_later_ones` and `statements_of_a_dead_shard_leave_memory_for_those_of_the_others`.
