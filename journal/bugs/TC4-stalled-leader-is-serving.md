# TC4. `/v1/status` said `serving` for a stalled leader

- **Found by:** a model tester of the core.
- **Showed as:** With syncs hanging on all nodes, reads got 503, and the shard was `refusing` with `serving: true`.
- **Cause:** `serving` only said that the leader had loaded its state.
- **Fix:** It also requires that the leader is not stalled. The dashboard does not call such a leader starting.
- **Cost:** None. A stall shows after 5 s.
- **Test:** `a_stalled_leader_is_not_serving`.
