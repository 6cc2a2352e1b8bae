# A hung leader stayed beside a blocked link

- **Found by:** a model, with the simulator's [pairs of faults](../link-views.md).
- **Showed as:** A leader with a hung disk that heard only one of its two healthy followers stopped its shard for good.
- **Cause:** It stepped down only for a majority that it heard itself.
- **Fix:** It steps down if a fit follower reaches a majority without it. A voter that only the leader cannot reach counts as fit.
- **Cost:** None measured. It needs cluster version 9.
- **Test:** `a_hung_leader_steps_down_for_a_majority_of_which_it_reaches_only_a_part`, and seed 6.
