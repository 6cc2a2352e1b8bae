# CO2. A shard that stopped in a joint configuration counted as electing indefinitely

- **Found by:** a model tester of the core.
- **Showed as:** Two voters were lost while the third was being replaced. No leader could be elected, `status` named no command, and `recover-shard` refused because the replicas "may yet elect a leader".
- **Cause:** A replica in a joint configuration reports empty `voter_ids`. The survey then took any two intact replicas as a majority, even the outgoing and the incoming voter.
- **Fix:** The status has both sets in `joint_voter_ids`, and the survey requires a majority of each. It also lists their unreached nodes.
- **Options:** Filling `voter_ids` was rejected, since the health verdict, the clone detector and the lossless resume rely on its being empty during a change.
- **Cost:** One more field in `ReplicaStatus`, within the unreleased protocol `bursa/3`.
- **Test:** `a_shard_that_loses_two_voters_in_a_joint_configuration_can_be_recovered`, `a_joint_configuration_needs_a_majority_of_both_voter_sets`.
