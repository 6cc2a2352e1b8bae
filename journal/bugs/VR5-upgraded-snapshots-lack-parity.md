# VR5: an upgraded cluster's snapshots lack parity

- **Found by** a model tester. Open: **not reached**.
- **Symptom.** After `finalize-upgrade`, one zeroed block in each replica's snapshot still stops the shard, as in [LS23](LS23-bad-block-in-each-snapshot-loses-shard.md).
- **Cause.** Parity is added only when a snapshot is written, and the finalization writes none. `verify_file` accepts a file without parity, so the scrubber does not have it rewritten.
- **Possible fix.** Request a checkpoint when version 9 activates, and at a start that finds a snapshot without parity.
- **Tests.** None.
