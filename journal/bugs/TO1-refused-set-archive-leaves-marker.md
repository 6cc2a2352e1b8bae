# After a refused first `set-archive`, `restore --export` omitted archived history

- **Found by:** a model tester of the operator's tools, on real nodes.
- **Showed as:** The export had 0 of 524,288 rows, and blamed a gap or another cluster. The backup was from before the shard's first event.
- **Cause:** The first node wrote the marker before the others had confirmed the store, and each attempt draws a new id. Two markers mean two clusters.
- **Fix:** The marker is written only after every node has confirmed.
- **Options:** One id for all attempts would leave a valid marker below a mount point, if the volume was missing at the refused attempt.
- **Cost:** One more request.
- **What remains:** A command that is interrupted after the marker, or a failed `init --archive`, leaves one too. The export then reports the segments that it has not counted.
- **Test:** `set_archive_changes_nothing_unless_every_node_shares_the_store`.
