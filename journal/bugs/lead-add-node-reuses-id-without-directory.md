# `add-node` reused a lost node's id if its directory was gone

- **Found by:** a model, as a lead from the code.
- **Showed as:** The lost node's certificate was valid for the new node.
- **Cause:** After a recovery of shard 0, only a directory showed that an id had been issued.
- **Fix:** An endpoint in `client.toml` beyond the map shows it too.
- **Cost:** After such a recovery, an endpoint that the operator has appended uses up an id. An id is still reused if both records are gone.
- **Test:** `add_node_does_not_reuse_the_id_of_a_reverted_addition_whose_directory_is_gone`.
