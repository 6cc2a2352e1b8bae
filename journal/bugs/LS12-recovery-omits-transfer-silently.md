# LS12. A recovery omitted a confirmed transfer of the surviving disk, and did not say so

Found by a model tester of recovery.

**Symptom.** A leader confirmed a transfer and lost power, and both followers lost their disks. The recovered shard lacked the transfer, and no output named it or the history that retained it.

**Cause.** The survivor has the entry, but no record of its commit. Its disk is the same if the entry reached no follower, and a later leader cancelled the transfer ([N6](N6-recovery-executes-cancelled-transfer.md)).

**Fix.** `recover-shard` compares the survivor's retained history with the ledger, and prints the ids of the missing transfers. `recovery-report` names each retained history.
The transfers are still omitted, since only the client's record shows which were confirmed.

| Option | Why not |
|---|---|
| Keep the entries | It pays transfers that were cancelled or rejected for good |
| Sync the commit index before each answer | Two more syncs in sequence for every transfer, and with five replicas a surviving follower still cannot know |

**Cost.** The command reads that history, for up to 10 s.

**Test.** `a_recovery_keeps_or_names_every_confirmed_transfer_on_the_surviving_disk` in `cli/tests/cli/rewinds/power_losses.rs`.
