# HL2. A distant replica never counted as caught up

- **Found by:** a model tester of regions.
- **Showed as:** At 500 transfers/s, a replica 220 ms away made the cluster `degraded`, took no leadership, and stayed a learner after a lost disk.
- **Cause:** Caught up meant within 16 entries of the commit index. The close voters commit more than that in one round trip to the distant one.
- **Fix:** A member is also caught up if it has reached the commit index that its leader had 1 s ago. The 16 entries still count, because one append on slow disks can take longer than a second. A handover prefers a successor within 16 entries, so it chooses as before whenever there is one.
- **Cost:** `healthy` allows a voter to be up to 1 s behind, and a handover to it holds proposals until it has caught up. No answer depends on either.
- **Test:** `a_distant_replica_is_healthy_is_rebuilt_and_takes_over_under_a_steady_load`.
