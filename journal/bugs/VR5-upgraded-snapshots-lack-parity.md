# VR5: an upgraded cluster's snapshots lacked parity

- **Found by** a model tester.
- **Symptom.** After `finalize-upgrade`, one zeroed block in each replica's snapshot still stopped the shard, as in [LS23](LS23-bad-block-in-each-snapshot-loses-shard.md).
- **Cause.** Parity is added only when a snapshot is written, and the finalization wrote none.
- **Fix.** A snapshot without parity is overdue once its shard is at version 9, like one that needs too old a part of the WAL. That also covers a restart, a restored backup, and a snapshot that an older leader has sent.
  The genesis snapshot is exempt, since the WAL can replace it. So a new cluster writes nothing more.
- **Cost.** One checkpoint per replica after the finalization, two at a time on a node. The snapshots are unprotected until then.
- **Test.** `every_snapshot_has_parity_soon_after_the_finalization`, in `crates/simulator/tests/simulator/upgrades.rs`.
