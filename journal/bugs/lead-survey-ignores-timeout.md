# The recovery survey waited only 2 s for a node

- **Found by:** a model tester of the core, as a lead.
- **Showed as:** `recover-shard --timeout 120s` listed a node that was paused for 6 s as not reached. It could so choose an older replica, or miss a majority.
- **Cause:** The commands that use the operator's key raise their timeout to at least 10 s, but `Overview::fetch` lowered it to the 2 s of `bursa status`.
- **Fix:** They pass their timeout to `Overview::fetch_with_timeout`.
- **Options:** The discovery of the map keeps its 2 s, since the survey fetches any newer map that a status shows.
- **Cost:** With a silent node, `recover-shard`, `resume-shard` and `retained` wait for `--timeout` and at least 10 s, and twice if they find a newer map. A refused connection still fails at once.
- **Test:** `a_recovery_waits_for_a_slow_node_until_its_timeout`.
