# An interrupted recovery left a replica outside the placement forever

Found by a model that traced [simulator seed 9787386](../rare-seeds.md#three-liveness-failures).

**Symptom.** A shard was healthy on three nodes, and a fourth kept a `recovering` replica of it.

**Cause.** `recover-shard` had chosen that replica, which had lost its vote, while the sole voter of an earlier recovery was down. A power loss came after the recovery's snapshot
and before the state record that restores the vote. The replica thus had the latest epoch and could not lead it. The earlier recovery went on, and a replica ignores leaders of earlier epochs.

**Fix.** A lost sole voter outside the placement, which is still in the first term of its epoch, accepts such a leader as its successor. It has logged no election, so its epoch
has confirmed nothing. As with any replaced replica, its history is retained unless that leader contains it.

| Option | Verdict |
|---|---|
| Every lost replica accepts an earlier epoch | A stale majority could replace a recovered history that has confirmed transfers |
| The snapshot restores the vote at start | Without a state record, nothing shows that the WAL has lost no later entries. [A later fix](recovery-not-durable.md) supplies that record |

**Cost.** None in ordinary operation. Since the later fix, this state also takes WAL damage or a start with `--recover`.

**Test.** `a_replica_outside_the_placement_is_retained_and_removed_after_its_recovery_is_interrupted`, in the simulator. It was not run on real processes.
