# N70. Concurrent commands registered one port twice and lost lines of `client.toml`

- **Found by:** a model tester of the nodes.
- **Showed as:** Two members had one address, and `removed_nodes` lacked a removed node.
- **Cause:** The port was chosen before the map update, and `client.toml` was rewritten without a lock.
- **Fix:** Commands lock the directory of `client.toml`, the port is checked again inside the update, and `removed_nodes` only grows. Choosing the port inside the update was rejected: a commit whose reply is lost would add a second node.
- **Cost:** `add-node` commands of one directory run in turn.
- **Test:** `concurrent_commands_add_distinct_nodes_and_keep_every_removal`.
