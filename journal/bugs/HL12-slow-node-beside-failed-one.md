# HL12. A slow node went unnoticed beside a failed one

- **Found by:** a model tester of node health.
- **Showed as:** Of four nodes, one with a slow disk reported no fault and kept its leaders while another had failed.
- **Cause:** The faster peers had to be a majority of all peers. The fix of HL1 left out the dead ones, but not one with a hung disk.
- **Fix:** A peer that has a fault of its own counts only if it is faster.
- **Cost:** None measured. An outlier still needs two faster peers.
- **Test:** `a_slow_node_is_reported_and_loses_its_leaderships_beside_a_dead_or_hung_one`.
