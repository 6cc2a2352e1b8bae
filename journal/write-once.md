# Writing a block once: not built

A record costs about 17 bytes in the WAL and 22 in a segment, of which 5 are
indexes, so up to 45% could go. Both ways to get there cost I/O operations instead. Measured with six
processes, direct I/O and a sync per file and round, 4 s each:

| Pattern | Result | Consequence |
|---|---|---|
| One file per node, 1.2 MB per round | 535 MB/s | Today's WAL |
| 32 files per node, 36 KB each | 372 MB/s | Per-shard logs keep only about 1.3 of the 1.8 times gain |
| 4 KB to one file, and to each of 32 | 868 and 95 rounds/s | At normal load a commit would take 10 ms instead of 1, so the shared WAL would have to stay as well |
| Random reads of 8 KB | 16,000/s | If history stayed inside the shared WAL, a catch-up of 15 s would take the whole disk for over 10 s |

Either way, segments would stop being identical files on all replicas, which repair and catch-up
rely on. A third more on a throttled disk that six nodes share did not justify a second storage path.

The goal of 150 bytes per transfer needs this design: 5.57 replicated records at 17 + 22 bytes are 217, and
the segments alone are 123.
