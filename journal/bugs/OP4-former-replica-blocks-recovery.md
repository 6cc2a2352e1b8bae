# A former replica counted toward an intact majority

- **Found by:** a model tester of the operator's tools, in a random run with 5 nodes.
- **Showed as:** A node returned after its replica had been rebuilt elsewhere, and two of the three voters had lost their disks. `status` named no remedy, and `recover-shard --all` was refused for every shard, because "several replicas are intact and may yet elect a leader".
- **Cause:** The survey counted every intact replica, whether or not it was a voter.
- **Options:** Counting the voters of the longest log fails if that log cannot vote itself. Counting the voters of any log fails for the former replica, whose old list has a surviving voter. So the survey applies the rule of an election: a majority of one replica's voters is intact, and none of their logs is longer than its own.
- **Not changed:** That node answers `/readyz` with 200. It has no replica assigned and serves through its peers, which the manual now says.
- **Cost:** None.
- **Test:** `a_former_replica_is_no_part_of_an_intact_majority`.
