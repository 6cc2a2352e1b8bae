# KC22. A lost manifest node was not rebuilt from segments in memory

- **Found by:** a model, while it fixed [OP5](OP5-copy-by-full-follower.md).
- **Showed as:** `repair-archive --all` exited with 1 while the copying replica had yet to write the node's segments, as on a full disk.
- **Cause:** The rebuild looked for children on the disk and in the store only.
- **Fix:** It encodes an unwritten segment, and uploads it to the archive, from which it reads the accounts.
- **Cost:** None otherwise.
- **Test:** `a_lost_manifest_node_is_rebuilt_from_unwritten_segments`.
