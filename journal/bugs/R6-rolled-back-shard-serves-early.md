# R6. A rolled-back shard served before its peers answered

- **Found by:** a model tester, on real nodes of 0.2.0.
- **Showed as:** A reused id was paid with both amounts.
- **Cause:** The new leader did not wait for its probes, and sent none at height 0.
- **Fix:** After all its replicas have restarted, a shard waits for the other shards to confirm it. See [operator-recovery.md](../operator-recovery.md).
- **Cost:** It waits up to 5 s for a shard that is down.
- **Test:** `a_rolled_back_shard_serves_nothing_before_its_running_peer_has_answered`.
