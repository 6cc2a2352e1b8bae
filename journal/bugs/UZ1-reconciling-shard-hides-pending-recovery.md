# UZ1. A reconciling shard hid a later pending recovery

- **Found by:** a model tester of the recovery fixes, on real nodes.
- **Showed as:** A shard was recovered from one node, and then from another whose disk hung. The repeated command found the first recovery reconciling, and exited with 0.
  When the disk resumed, the shard stopped with conflicting commits, and the next recovery left out 20 of 20 payments that had been credited meanwhile.
- **Cause:** The command took any successful step for a later recovery, to which a pending one gives way. This step had only waited.
- **Fix:** Only a recovery that the command itself has started resolves the pending one of another node. Otherwise it names that node, and exits with 4.
- **Cost:** The command exits with 4 until that disk resumes or its node stops.
- **Open:** The pending recovery still completes, as in [UR4](UR4-repeat-refuses-committed-recovery.md). Since [UR1](UR1-delayed-recovery-aborts-later-one.md), the earlier recovery's leader does not abort it.
- **Test:** `only_a_new_recovery_resolves_the_pending_one_of_another_node`.
