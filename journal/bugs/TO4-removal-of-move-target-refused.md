# TO4. `remove-node` refused the lost target of a move while a voter was down

- **Found by:** a model tester of the operator's tools.
- **Showed as:** `the majority of shard 3 depends on node 3`, although node 3 had no vote there. Two lost nodes could block each other's removal.
- **Cause:** N10's check does not count a voter that the node may yet replace. The move stays pending while its target is down, so the refusal lasted.
- **Fix:** In that case the command first commits only the reassignment of the node's replicas, which ends the move. It then surveys the cluster again, and removes the node once it is neither placed nor a learner there. Each refusal names its own reason.
- **Options:** Counting that voter whenever the node is down is simpler, but a node that returned during the command could be promoted and then removed, which is N10.
- **Cost:** A second survey and map change in that case. A refusal at the second step leaves the replicas reassigned.
- **Test:** `the_lost_target_of_a_move_is_removed_while_a_voter_is_down`, `the_target_of_a_move_is_removed_only_once_it_cannot_become_a_voter`.
