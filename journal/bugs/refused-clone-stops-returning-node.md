# A refused clone took the votes of a node that started later

- **Found by:** the simulator, in the test of [a drill's map with a voter down](clone-map-adopted.md).
- **Showed as:** A clone from a drill on copies of all nodes was refused. When a stopped node returned, a shard that the two shared had one voter left, and needed `recover-shard`.
- **Cause:** There were two. The clone still held the watermarks of the other copies, so it told each live node at its next start that its disk was rolled back. And its refused replica still answered with the drill's term, which fenced a node that had missed the refusal.
- **Options:** Repeating each refusal to a starting node would race with the clone's messages.
- **Fix:** A node that learns that its own replica is refused forgets its peers' watermarks, and sends no message with a term of that epoch.
- **Cost:** That node is no witness until its peers have reported again, which they do at every tick.
- **What remains:** A node that starts before the clone is refused, or beside a clone that is never refused, is [still rebuilt](clone-marks-original-as-replaced.md).
- **Test:** `the_map_of_a_drill_is_ignored_although_a_replica_of_its_shard_is_down_since` fails without either part.
