# `recover-shard --node` rewound a working shard during a leadership transfer

- **Found by:** CI, in the promise check's fault `RecoverIntactShard`, at a load average of 200.
- **Showed as:** With one node killed, `recover-shard 4 --node 3 --accept-data-loss` exited with 0, although the shard had committed on nodes 2 and 3 just before the command started. Two pairs were read as halted. That was the ordinary reconciliation after a recovery, and they ran again within a second.
- **Cause:** `--node` both chose a copy and overrode the refusal for an intact majority without a leader. A working shard is in that state during every election and leadership transfer. Node 3 led the shard, and node 2, its preferred leader, had been rebuilt 3 s earlier. Nodes do not log transfers, so that this was one is an inference.
- **Wrong guesses:** No status request timed out, since the recovery arrived 20 ms after the command's start. The rebuilt replica was already a voter, so the scenario's precondition held.
- **Options:** Surveying until an election timeout has passed still fails on a slow machine. So the override is removed. An operator whose intact replicas cannot elect a leader stops all but one, which the refusal says.
- **Related:** The rule of [OP4](OP4-former-replica-blocks-recovery.md) missed a majority in which the longest log had not applied the other replica's promotion. Both rules missed a voter that had not applied its own. The survey now counts by any later membership that an intact replica has applied.
- **Cost:** That operator needs one more step.
- **Test:** `a_recovery_from_a_chosen_node_is_refused_during_a_leadership_transfer`, and `a_majority_is_intact_although_one_voter_has_not_applied_a_promotion`.
