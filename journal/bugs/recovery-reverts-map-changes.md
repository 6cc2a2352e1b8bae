# A recovery of shard 0 reverted the archive and the removal of a node

- **Found by:** a model tester of the operator's tools.
- **Showed as:** The survivor had missed a `set-archive` or a `remove-node`, and the nodes that knew were down during the recovery. After their return, an intact shard could not read its evicted history while the cluster was `healthy`, and the removed node was a member again.
- **Cause:** The recovered map gets a superseding version, and nodes merged only revocations from a superseded map. Health and the first `set-archive` assumed that a map without an archive means that no segment is archived.
- **Options:** Taking the superseded map's URL would undo every ordinary move. Ordering two URLs needs a version in the archive's setting, which changes the stored layout. Merging the removal of a node that the map assigns shards gives an invalid placement, and can disconnect the only replica of a recovered shard.
- **Fix:** Nodes also merge the archive into a map that has none. It counts in the map's revision, so it spreads. Merging the removal of an unassigned node caused [CO4](CO4-merged-removal-disconnects-survivor.md), and was reverted. A node with archived segments and no archive reports an archive error, and `set-archive` then requires a complete store. The recovery report names both commands.
- **Cost:** The first `set-archive` also reads every node's status. A cluster that has lost both the setting and an archived object stays `degraded`, and cannot set an archive until a backup supplies the object.
- **Further options,** reasoned through and not built:
  - Versioning the archive's setting orders the URLs, but changes the stored and the wire layout. Switching back by itself would also strand the segments that went to the former store meanwhile; only the copy of `set-archive` completes a store.
  - A record of the move in the former store would stop uploads there without a witness. A drill that shares the store could stop the live uploads in the same way.
  - The leader of shard 0 could commit a reverted removal once no shard has the node as a voter, which avoids CO4. But no map records its ancestry, so the map of a drill or of a losing recovery would remove live nodes. The nodes' reports also do not show retained histories, which forbid a removal.
- **Open:** A move of the archive, and the removal of a node, stay reverted. [The manual](../../docs/recovery.md#the-cluster-map) has the steps.
- **Test:** `recovered_map.rs` in the simulator, with three `known_issue_` tests, and `a_map_that_lost_its_archive_accepts_only_a_complete_store`.
