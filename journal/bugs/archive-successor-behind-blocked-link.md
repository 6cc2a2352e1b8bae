# With an archive, a move waited for a voter behind a blocked link

- **Found by:** a model, with the simulator's [pairs of faults](../link-views.md).
- **Showed as:** A drain or rebuild never promoted its caught-up learner.
- **Cause:** A live voter is replaced only by a node that has read its probe in the archive. It could not ask that node, or could not hear the leader, which still took its pre-votes for a sign of life.
- **Fix:** If it cannot reach the successor, another placed node that has read the probe is enough. A voter that the leader cannot reach counts as not live.
- **Cost:** In the second case the stores are not compared, as for a dead voter. The node keeps its files.
- **Test:** `a_voter_that_cannot_reach_its_successor_is_replaced_despite_an_archive` and `a_voter_that_cannot_hear_its_leader_is_replaced_despite_an_archive`.
