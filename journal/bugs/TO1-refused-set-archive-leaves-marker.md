# After a refused first `set-archive`, `restore --export` omitted archived history

- **Found by:** a model tester of the operator's tools, on real nodes.
- **Showed as:** The export had 0 of 524,288 rows, and blamed a gap or another cluster. The backup was from before the shard's first event.
- **Cause:** The first node wrote the marker before the others had confirmed the store, and each attempt draws a new id. Two markers mean two clusters.
- **Fix:** The marker is written only after every node has confirmed. [TF3](TF3-concurrent-set-archive-writes-two-markers.md) and [TS2](TS2-refused-set-archive-leaves-valid-marker.md) were two more ways to leave one.
- **Options:** One id for all attempts would by itself leave a valid marker below a mount point, if the volume was missing at a refused attempt.
- **Cost:** One more request.
- **What remains:** A failed `init --archive` or `restore --archive` leaves a marker too. The export then reports the segments that it has not counted.
- **Test:** `set_archive_changes_nothing_unless_every_node_shares_the_store`.
  Expected to fail: `known_issue_a_failed_init_leaves_a_marker_in_the_archive`.
