# VM3. With two maps, `token revoke` exited with 0 while a shard still paid with the token

- **Found by:** a model tester of drills, on real nodes.
- **Showed as:** A drill's map had [split the cluster](drill-map-splits-cluster.md), and the voters of shard 0 were cut off from the other nodes. The command exited with 0, and shard 1 credited 6 of 6 later payments with that token.
- **Cause:** A shard confirmed a revocation if its committed map had at least that version. The drill's version exceeds every live one.
- **Fix:** A shard whose map is from a later recovery epoch refuses to confirm, so the command exits with 4 and names it.
- **Options:** The request could name the token, so that a shard with a merged revocation confirms. That changes the protocol.
- **Risks:** It only withholds a confirmation. The map that supersedes a refused drill's has the drill's epoch on shard 0 too, so it is confirmed.
- **Cost:** While the split lasts, the command exits with 4 even if the revocation has reached that shard. One that spans a recovery of shard 0 may need a repetition.
- **Test:** `a_shard_with_a_drills_map_does_not_confirm_a_live_revocation` in the simulator. Without the fix, the shard answers `TokensCommitted`.
