# The recovery survey waited only 2 s for a node

- **Found by:** a model tester of the core, as a lead.
- **Showed as:** `recover-shard --timeout 120s` listed a node that was paused for 6 s as not reached. It could so choose an older replica, or miss a majority.
- **Cause:** The commands that use the operator's key raise their timeout to at least 10 s, but `Overview::fetch` lowered it to the 2 s of `bursa status`.
- **Fix:** They pass their timeout to `Overview::fetch_with_timeout`.
- **The first fix was incomplete (CO5).** A second tester paused the newest replica's node for 15 s. The command recovered an older replica after 7 s, and lost a credited transfer. A connection attempt ends after 5 s, and the test had paused for only 6 s. The survey is now repeated, by [the kind of error](recovery-skips-cut-off-node.md), and the test pauses for 14 s.
- **Options:** The discovery of the map keeps its 2 s, since the survey fetches any newer map that a status shows.
- **Cost:** See [the later fix](recovery-skips-cut-off-node.md).
- **Test:** `a_recovery_waits_for_a_slow_node_until_its_timeout`.
