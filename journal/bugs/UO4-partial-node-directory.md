# UO4. A failed `add-node` left a partial directory, which blocked its repetition

- **Found by:** a model tester of the operator's tools, on a full disk.
- **Showed as:** `add-node --port` exited with 4 and `File exists` for ever, and the node did not start.
- **Cause:** The files were written under the directory's final name. A failure to write `client.toml` after them had the same effect.
- **Fix:** They are written to `.incomplete-node`, which is renamed last, after `client.toml`. If the node has a directory, the command exits with 2 and says so.
- **How the fix could do harm:** It could delete a node's files. It deletes only the staging directory, under the lock that excludes other commands.
- **Test:** `an_add_node_that_cannot_write_its_files_is_completed_by_its_repetition`.
