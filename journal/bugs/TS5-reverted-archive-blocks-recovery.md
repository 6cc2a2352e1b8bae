# Shard 0 could not open without an archive that only an open shard 0 could set

- **Found by:** a model tester of the archive and the recovery, on six real nodes with two shards.
- **Showed as:** Shard 0 was recovered from a copy that predated a move of the archive, while the nodes of shard 1 were down. They returned and took the
  [reverted map](recovery-reverts-map-changes.md). `recover-shard` exited with 3. `status` advised `set-archive`, which exited with 4 and `no_leader`. That repeated in 3 of 3 runs.
- **Cause:** Shard 0 reconciles from receipts that shard 1 has evicted to the new store. Before `set-archive` changes the map, it checked that the store is complete, at a cut
  that it took with an audit. A reconciling shard answers no audit.
- **Wrong guess:** That the closed shard refuses the change of the map. In the simulator it commits that, and the shard of the worse variant then opens.
- **Worse variant:** If the map had no archive and no node knew of one, no command opened the shard. The tester and the tests delete the `cluster-map` files of shard 1 to get there.
- **Fix:** The check needs a recent state of each shard, and no consistent cut. The command reads each shard's status, which a closed shard answers too. If a shard is closed
  or has a halted pair, the nodes that answered check their current states, and only while they still lead. Such a state has every upload that was committed before the read.
  The request uses audit epoch 0, which no cut can have, so no layout changes, and an older node refuses it.
- **Options:** The nodes' reports give counts, and name no object. Answering audits while closed would let an audit span a recovery. Dropping the cut altogether needs
  a log index in the request, or else no follower could supply a segment that only it has.
- **Risk:** A stale state would accept an incomplete store, whose former store the operator then deletes. So a follower and a leader that does not serve yet refuse the request, and the
  check still runs again after the switch. The tests offer an incomplete store, and send the request to a follower. A cluster whose shards are open takes the cut as before.
- **Cost:** One status read per shard and attempt. Without the cut the leaders do the copying, and a segment that only a follower has makes the command refuse.
- **Test:** `crates/cli/tests/backup/recovery.rs` has both variants on real nodes. The simulator's `recovered_map.rs` has the two `a_closed_map_shard_*` tests.
