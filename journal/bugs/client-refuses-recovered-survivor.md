# With TLS, clients refused a removed node that the shards were recovered from

- **Found by:** a model tester of the operator's tools.
- **Showed as:** `status` listed the running survivor as down, and `audit`, `drain-node` and `remove-node` failed.
- **Cause:** The recovery reverted the removal in the map, but not in `removed_nodes` of `client.toml`.
- **Options:** A client cannot take the map's word for it, since a removed node can send such a map.
- **Fix:** The command deletes the nodes that it recovered from, and no others, from `removed_nodes` of the file beside `ca.key`, and says so.
- **Cost:** The operator edits the other clients' files, and after a recovery with `--data-dir`, this one too.
- **Test:** `a_recovery_from_a_removed_node_makes_the_client_accept_its_certificate`.
