# `rotate-ca` (CT19) and `set-tls-names` (CT24) missed a node that was being added

- **Found by:** a model.
- **Showed as:** The rotation waited for the new node for ever, and the new node lacked the new names.
- **Cause:** Both read the map before they took the directory's lock.
- **Fix:** Both, and `add-node`, take the lock before they connect. A rotation that meets a node outside its plan says to remove it.
- **Cost:** None.
- **Test:** `no_node_is_added_while_a_rotation_reads_the_map` and `set_tls_names_covers_a_node_that_is_added_while_it_waits_for_the_lock`.
