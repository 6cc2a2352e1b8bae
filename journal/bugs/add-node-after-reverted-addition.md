# `add-node` could not finish after a recovery had reverted an addition

- **Found by:** a model tester of the operator's tools.
- **Showed as:** It committed a new member, and exited with 4 because `node-3` existed. `client.toml` kept the former node's endpoint.
- **Cause:** The reverted map assigns the id again, and the command assumed that no file knows a new id.
- **Options:** Skipping the id needs a map entry for a node that the map never had. Deleting the directory could delete the last copy of a transfer.
- **Fix:** Before the commit, the command renames the former directory, or fails if a node runs in it. It then replaces the endpoint, drops those beyond the map, and deletes the id from `removed_nodes`.
- **Cost:** As before, the former node's certificate is valid for the new node's id.
- **Test:** `add_node_reuses_the_id_of_a_reverted_addition_and_keeps_the_former_directory`.
