# N10. Two removals took a majority away for good

- **Found by:** a model tester of the operator's tools.
- **Showed as:** Two `remove-node` commands in a row both exited with 0, and the shard had no leader.
- **Cause:** A leader reports a member as caught up for 1 s after its last message. The check trusted that, and ran before the map update, not inside it.
- **Fix:** The check runs on the map version that is committed, and counts only voters that are members of it and answered the command. If the node does not vote yet, a voter that it may replace does not count. Failing on any change of the map was rejected: tokens and leader moves would starve the command.
- **Cost:** An operator who cannot reach a voter cannot remove another node of its shard.
- **Test:** `a_removal_counts_no_voter_that_is_down_or_was_just_removed`.
