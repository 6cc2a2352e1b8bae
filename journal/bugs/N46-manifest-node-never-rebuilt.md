# N46. A damaged manifest node was never rebuilt

- **Found by:** a model tester of the storage.
- **Showed as:** After one flipped bit in a node's header, backups failed, nothing was evicted, and a rebuilt replica could not read 2 million events.
- **Cause:** The repair took the node's children from the header that it was repairing.
- **Fix:** The children come from memory or from a listing of the store, and a result counts only if it has the node's SHA-256. Backups derive a node in the same way. Several histories can share a store, and trying every combination would take 2^16 encodings, so the candidates are ranked by time and one rank is tried at once. Histories that interleave in time within one node still need `repair-archive`.
- **Cost:** A rebuild lists the shard's segments and reads 16 of them. One that cannot succeed is repeated every 2 s.
- **Test:** `a_damaged_or_missing_manifest_node_is_rebuilt_from_its_children`, `a_backup_derives_a_manifest_node_that_the_archive_has_lost`, `a_manifest_node_is_rebuilt_among_the_segments_of_another_history`.
  Expected to fail: `known_issue_a_manifest_node_is_not_rebuilt_if_two_histories_interleave_in_it`.
