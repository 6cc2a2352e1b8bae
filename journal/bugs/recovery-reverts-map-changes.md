# A recovery of shard 0 reverted the archive and the removal of a node

- **Found by:** a model tester of the operator's tools.
- **Showed as:** The survivor had missed a `set-archive` or a `remove-node`, and the nodes that knew were down during the recovery. After their return, an intact shard could not read its evicted history while the cluster was `healthy`, and the removed node was a member again.
- **Cause:** The recovered map gets a superseding version, and nodes merged only revocations from a superseded map. Health and the first `set-archive` assumed that a map without an archive means that no segment is archived.
- **Options:** Taking the superseded map's URL would undo every ordinary move. Ordering two URLs needs a version in the archive's setting, which changes the stored layout. Merging the removal of a node that the map assigns shards gives an invalid placement, and can disconnect the only replica of a recovered shard.
- **Fix:** Nodes also merge the archive into a map that has none. It counts in the map's revision, so it spreads. Merging the removal of an unassigned node caused [CO4](CO4-merged-removal-disconnects-survivor.md), and was reverted. A node with archived segments and no archive reports an archive error, and `set-archive` then requires a complete store. The recovery report names both commands.
- **Cost:** The first `set-archive` also reads every node's status. A cluster that has lost both the setting and an archived object stays `degraded`, and cannot set an archive until a backup supplies the object.
- **Second fix:** A reverted move sent uploads to the former store, which the operator had been told to delete. `set-archive` now retires that store by writing both URLs into its marker. Every upload and eviction already reads the marker, and fails if it is retired under the node's URL, so this needs no node that knows of the move, no further request and no new layout of the map. The error names the new URL.
- **Its cost:** A move sends two more requests. A drill on copies that moves its archive away from the live store stops the live uploads, until `set-archive` names the current URL. For that reason the nodes do not follow the marker by themselves.
- **Further options,** reasoned through and not built:
  - Versioning the archive's setting orders the URLs, but changes the stored and the wire layout. Switching back by itself would also strand the segments that went to the former store meanwhile; only the copy of `set-archive` completes a store.
  - The recovery's plan could carry the newest map that the command reaches. But the survivor already continues from the newest map that it has heard of, and connected nodes send it theirs. In each open case, the nodes that know are down.
  - Deleting the former store's marker needs a permission that the nodes lack, names no URL, and would stop a move between two URLs of one store.
- **Failed attempt at the removal,** built and run in the simulator, and not kept. A node whose superseded map has a removal sent that map to the leader of shard 0. The leader drained
  the node, and committed the removal once every shard's voters equalled its placement. It took only maps from before any recovery, since those of a drill or a losing recovery can
  remove live nodes, and only if the address was unchanged. Both known-issue tests of the removal then saw the node removed, and the test of CO4 passed. Three new scenarios failed:
  - It removed a running node whose retained history had confirmed transfers that the recovery had lost, which is [OP8](OP8-removal-hides-retained-history.md). The nodes' reports do not show retained histories.
  - It removed a node that was added after the recovery, with the id and address of one whose addition and removal were both reverted. The map has nothing else that identifies a node.
  - The removal was forgotten if the informed nodes restarted before all shards had converged, since the recovered map replaces the stored one.

  A safe fix needs a pending removal and a unique identity per node in the map, and retained histories in the report, so new stored and wire layouts. It would still miss removals
  between two recoveries, and could do nothing while every informed node is down. The first two failures are worse than the bug, which `bursa status` shows and one command corrects.
- **Open:** The archive's URL, and the removal of a node, stay reverted until the operator repeats the command. A store is not retired if it cannot be written, which the command reports, or if the command is interrupted between the switch and that write. [The manual](../../docs/recovery.md#the-cluster-map) has the steps.
- **Test:** `recovered_map.rs` in the simulator, with three `known_issue_a_recovery_reverts_*` tests, two `a_reverted_removal_*` tests that the attempt failed, `a_map_that_lost_its_archive_accepts_only_a_complete_store` and `a_recovery_that_reverts_a_move_uploads_nothing_to_the_former_store`.
