# LS23: a bad block in each replica's snapshot lost the shard

- **Found by** a model tester.
- **Symptom.** With one zeroed block in each of the three snapshots, the shard never served again, and `recover-shard` found no state.
- **Cause.** A snapshot had one checksum, so any damage beyond one bit discarded it whole.
- **Fix.** From cluster version 9, the file ends with 127 interleaved XOR blocks and a checksum per block, from which a start reconstructs damaged or unreadable blocks. The scrubber then has the snapshot rewritten.
- **Why not from a peer.** Replicas write their snapshots at different log positions, so a block of one is no copy of a block of another. Parity also protects a sole replica, and needs no message. A second copy would double every write.
- **Cost.** Up to 508 KiB and 0.1% per snapshot, so a small one doubles. A start reads each snapshot twice.
- **Not covered.** Two damaged blocks of one column, or a damaged block together with its parity or its checksum, in the snapshot of every replica.
- **Tests.** `a_damaged_block_in_the_snapshot_of_every_replica_loses_nothing`, in `crates/simulator/tests/simulator/recovery.rs`, and `crates/storage/tests/storage/file/parity.rs`.
