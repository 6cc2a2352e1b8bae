# N41. Nodes that restarted on a full disk never served

- **Found by:** a model tester of storage.
- **Showed as:** With 80 segments in the WAL, reads got no answer until space was freed.
- **Cause:** Replay wrote every segment again, and paused at 32 unwritten ones. A snapshot that was too large for the disk was retried ahead of them for ever.
- **Fix:** A segment whose file has the same bytes is not written again. After a failed snapshot, waiting segments go first.
- **Second cause:** The case still failed after that, with every entry applied. A checkpoint during the replay had queued a copy of all unapplied entries for the WAL, which could never be written and blocked every vote. On a full disk a checkpoint now waits for the replay.
- **Cost:** One failed `open` per new segment, and a read instead of a write per replayed one.
- **Test:** `a_restart_on_a_full_disk_replays_more_segments_than_fit_in_memory`.
