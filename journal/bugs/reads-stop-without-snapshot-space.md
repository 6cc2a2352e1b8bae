# Reads stop while another program takes every freed byte (open)

Found by the simulator, and reproduced on real nodes.

**Symptom.** On full disks, reads time out and `bursa status` is `unavailable`. No restart is needed. Once space returns, reads are answered
within 0.3 s, transfers resume, and the audit passes.

Three real nodes with one shard ran on a 1 GiB tmpfs, with one read per second. A program allocated all free space every millisecond.

| Block interval | Age of the cluster | Restart | Spare WAL file | Last answer after |
|---|---|---|---|---|
| 500 ms | 2 to 4 s | Yes | 64 KiB | 2 to 4 s |
| 500 ms | 60 s | Yes | 1,280 KiB | 167 s |
| 100 ms | 2 s | Yes | 256 KiB | 8 s |
| 100 ms | 2 s | No | 256 KiB | 15 s |
| 10 s | 2 s | Yes | 64 KiB | 9 s |

When the program filled the disk only once, all reads of a 120 s run were answered.

**Cause.** Every block, read and vote appends at least 4 KiB to the WAL, and only a snapshot releases a WAL file. A snapshot is written
to a new file. The node deletes `reserved-space` to make space for it, but the other program takes that space, so no snapshot succeeds.
The WAL then fills its current and its spare file. A new file is four times as long as the log so far, so a new cluster has the least time.

**Fix.** None. The first two options were evaluated by measuring equivalent configurations, and the others by reading the code. None was implemented.

| Option | Verdict |
|---|---|
| Larger first WAL files | Only delays the outage, as the older cluster shows. In the simulator, spare files of 64, 1,280 and 6,400 KiB lasted 1, 49 and 245 s. Every idle node would pay for the space |
| Seal no blocks on a full disk | Reads fill the WAL too, as the run with 10 s blocks shows. Credits of saved transfers need blocks |
| Reads that bypass the log | A new read protocol, and blocks and votes still append |
| Rename `reserved-space` to a WAL file | Only delays the outage, and leaves no space for snapshots on a disk that was filled once, which works now |
| Write the snapshot into `reserved-space`, and rename it | A checksummed file ends with its payload's last block, so the excess is freed, and the rename frees the old snapshot. The other program takes both |
| Two preallocated snapshot files per replica, overwritten in turn | Would fix it while the snapshots fit, but changes the stored layout |

**Test.** `known_issue_reads_stop_while_another_program_takes_every_freed_byte`, which also checks that service resumes.
`nodes_restart_while_another_program_takes_every_freed_byte` reads once, before the WAL is full.
