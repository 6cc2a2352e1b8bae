# N40. With full disks, moves to an added node deadlocked

- **Found by:** a model tester of the public interfaces.
- **Showed as:** After about 7 of 96 moves nothing moved, and payments stayed refused.
- **Cause:** A leader never removes itself, and hands over only to a voter that can lead. Both other voters were full.
- **Fix:** If no other voter can take over, the learner is promoted as a fourth voter, takes the leadership and removes the old leader. That generalizes the rule for a single voter. Handing over to a full node was rejected, since it hands back at once. The planner also prefers targets whose disk works.
- **Second cause:** After that the moves ended, but half of the shards still refused. The `reserved-space` file never shrank, and kept 30 MiB for replicas that had left. It is now replaced by a smaller one when it is half too large and space is short. A first attempt deleted it at twice the needed size, which this case does not reach, and left no reserve until the next check.
- **Third cause:** The WAL does not shrink when replicas leave, so two disks could stay just below the reserve at even counts. The planner now moves a replica of each shard that has a majority of full disks.
- **Cost:** A shard has four voters for a few seconds. Two nodes that share a shard can keep receiving and losing replicas if each one's even share just fills its disk. One such node causes no move, since it is no majority of a shard.
- **Test:** `a_leader_is_replaced_although_the_other_voters_have_full_disks`, `the_reserved_space_shrinks_when_less_is_needed_and_space_is_short`, `no_shard_keeps_a_majority_of_full_disks_if_other_nodes_have_space`. Expected to fail: `known_issue_nodes_whose_share_just_fills_their_disks_keep_receiving_and_losing_replicas`.
