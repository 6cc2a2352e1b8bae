# N11. "Drained" while the node was still a voter

- **Found by:** a model tester of the operator's tools.
- **Showed as:** Exit code 0 when the node and the leader of its shard died during a drain.
- **Cause:** Only a leader reports the voters, so a shard without one counted as not held.
- **Fix:** Such a shard counts as held, for the drain and for the removal.
- **Cost:** A drain is refused, or does not return, while any shard has no leader.
- **Test:** `a_shard_without_a_leader_counts_as_held`.
