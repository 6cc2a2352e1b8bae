# N35. Duplicate appends kept a restarted node from catching up

- **Found by:** a model tester that stressed the cluster.
- **Showed as:** On a link of 200 Mbit/s, a node that had missed 25 MB received about 3 GB in 120 s and stayed behind.
- **Cause:** Raft repeats a probe with each heartbeat, and a probe carried up to 2 MiB.
- **Fix:** A probe of committed entries carries one, and a backlog has its own paced lane. See [bulk-transfer.md](../bulk-transfer.md).
- **Test:** `a_backlog_of_entries_delays_no_commit_that_needs_the_same_follower`.
