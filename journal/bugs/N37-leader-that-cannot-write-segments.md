# N37. A leader that could not create files stopped its shard, and was `healthy`

- **Found by:** a model tester of storage.
- **Showed as:** With no free inode on the leader, transfers were `unknown` and `/readyz` was 200.
- **Cause:** Applying pauses at 32 unwritten segments, and fitness looked only at the WAL and at free bytes.
- **Fix:** N36's rule, which is about applied entries for this reason. A stalled follower is not ready. A list of error codes that count as a full disk was rejected: it would miss the next cause.
- **Cost:** The shard stops for about 6 s.
- **Test:** `a_leader_that_cannot_write_segments_gives_up_leadership`.
