# UZ1. A reconciling shard hid a later pending recovery

- **Found by:** a model tester of the recovery fixes, on real nodes.
- **Showed as:** A shard was recovered from one node, and then from another whose disk hung. The repeated command found the first recovery reconciling, and exited with 0.
  When the disk resumed, the shard stopped with conflicting commits, and the next recovery left out 20 of 20 payments that had been credited meanwhile.
- **Cause:** The command took any successful step for a later recovery, to which a pending one gives way. This step had only waited.
- **Fix:** Only a recovery that the command itself has started resolves the pending one of another node. Otherwise it names that node, and exits with 4.
- **Cost:** The command exits with 4 until that disk resumes or its node stops.
- **The rewind:** The earlier recovery's leader now aborts the pending one [if its history contains it](UR1-delayed-recovery-aborts-later-one.md), also [after the rename](UR4-repeat-refuses-committed-recovery.md). The tester's script then misses 0 of 20 payments. Those files say what remains open.
- **Test:** `only_a_new_recovery_resolves_the_pending_one_of_another_node`.
  If any successful step resolves a pending recovery, it fails with `the step only waited for its shard`, listing `[]` instead of `[2]`.
