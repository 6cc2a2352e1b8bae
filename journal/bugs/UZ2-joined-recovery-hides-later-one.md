# UZ2. `recover-shard` joined the earlier of two pending recoveries, and exited with 0

- **Found by:** a model tester of the recovery fixes, on real nodes.
- **Showed as:** Recoveries from two nodes hung on their disks. The repeated command joined the first, and exited with 0 when that disk resumed. The second then stopped the shard.
- **Cause:** A request that joins a pending recovery gets that recovery's epoch, but the command took it for the latest.
- **Fix, cost and test:** Those of [UZ1](UZ1-reconciling-shard-hides-pending-recovery.md). The first recovery's leader now aborts the second, and the tester's script misses 0 of 20 payments.
