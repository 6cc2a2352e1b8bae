# A lost replica released its shard's only log

Found by a model tester of node faults, on real nodes.

**Symptom.** In 0.2.0, a rolled-back replica waited for `recover-shard` while another shard filled the node's WAL. After a restart it was at genesis.

**Cause.** A checkpoint of a lost replica advanced its WAL position without writing a snapshot.

**Fix.** It came with the [rule that nothing committed is deleted](../operator-recovery.md#when-a-state-may-be-discarded): a lost replica applies its
commits and writes snapshots. The tester's script passes on real nodes.

**Cost.** A replica that stopped on a broken invariant cannot write a snapshot, and keeps the WAL from being released.

**Test.** `a_lost_replica_keeps_its_commits_while_other_shards_fill_the_wal`, in the simulator.
