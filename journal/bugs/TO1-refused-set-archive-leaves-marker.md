# After a refused first `set-archive`, `restore --export` omitted archived history

- **Found by:** a model tester of the operator's tools, on real nodes.
- **Showed as:** The export had 0 of 524,288 rows, and blamed a gap or another cluster. The backup was from before the shard's first event.
- **Cause:** The first node wrote the marker before the others had confirmed the store, and each attempt draws a new id. Two markers mean two clusters.
- **Fix:** The marker is written only after every node has confirmed. A second tester then got two markers from concurrent commands (TF3), so its id is now derived from the cluster's. A third then got a valid marker below a mount point, from an attempt that was refused as incomplete (TS2). So it is now written after that check too.
- **Options:** That id alone would leave a valid marker below a mount point, if the volume was missing at a refused attempt.
- **Cost:** One more request.
- **What remains:** A failed `init --archive` or `restore --archive` leaves a marker too. The export then reports the segments that it has not counted.
- **Test:** `set_archive_changes_nothing_unless_every_node_shares_the_store` and `concurrent_first_archive_commands_write_one_marker`.
