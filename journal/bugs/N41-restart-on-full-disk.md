# N41. Nodes that restarted on a full disk never served

- **Found by:** a model tester of storage.
- **Showed as:** With 80 segments in the WAL, reads got no answer until space was freed.
- **Cause:** Replay wrote every segment again, and paused at 32 unwritten ones. A snapshot that was too large for the disk was retried ahead of them for ever.
- **Fix:** A segment whose file has the same bytes is not written again. After a failed snapshot, waiting segments go first.
- **Cost:** One failed `open` per new segment, and a read instead of a write per replayed one.
- **Test:** `a_restart_with_no_free_byte_replays_more_segments_than_fit_in_memory`.
