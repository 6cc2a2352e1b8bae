# KD4. On a slow disk, a batch payday fell further behind than with 0.3.0 (narrowed)

- **Found by:** the benchmarks of 0.4.0, on a slow host.
- **Showed as:** 50% to 78% of payroll was on time, against 91% to 95%, with a p99 of up to 10 s.
- **Cause:** Every file was written in parts of 128 KiB, one at a time, so the bandwidth fell with the device's latency. Hot replicas reached 32 unwritten segments and stopped applying.
- **Fix:** Only segments and checkpoints use small parts, and only until a replica has 16 segments waiting. See [the measurements](../disk-contention.md#small-parts-on-a-disk-with-a-high-latency).
- **Cost:** Memory absorbs half as much of a disk's short bandwidth. A commit still takes about 1.4 times as long as in 0.3.0 on such a disk, because a leader syncs before it sends.
- **Test:** `writes_become_large_well_before_a_replica_stops_applying` and `a_file_is_written_in_parts_of_128_kib_only_with_the_small_write_size`. `workloads/slow-disk.sh 5000 8000` models the disk.
