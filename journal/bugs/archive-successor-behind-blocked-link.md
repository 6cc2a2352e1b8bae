# With an archive, a move waited for a voter behind a blocked link

- **Found by:** a model, with the simulator's [pairs of faults](../link-views.md).
- **Showed as:** A drain or rebuild never promoted its caught-up learner.
- **Cause:** A live voter is replaced only by a node that has read its probe in the archive. It could not ask that node, or could not hear the leader, which still took its pre-votes for a sign of life.
- **Fix:** It accepts a successor that it has not reached for 3 s, while another placed node that has read the probe has. A voter that the leader cannot reach counts as not live.
- **What failed:** The first fix had no 3 s. A new link is down until its first echo, so on a loaded machine a node with a wrong copy of the store was promoted. CI found that.
- **Cost:** In the second case the stores are not compared, as for a dead voter. The node keeps its files.
- **Tests:** `with_an_archive_a_voter_waits_for_its_link_to_a_successor_unless_that_stays_down`, `a_voter_that_cannot_reach_its_successor_is_replaced_despite_an_archive` and `a_voter_that_cannot_hear_its_leader_is_replaced_despite_an_archive`.
