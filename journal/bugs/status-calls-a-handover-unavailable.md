# `bursa status` called a change of leader `unavailable`

- **Found by:** CI, in `five_replicas_survive_two_killed_and_two_erased_nodes_under_load`, at a load average of about 300.
- **Showed as:** Two of five nodes were down, and every shard had committed since. `bursa status` exited with 1, since two of eight shards had no leader.
- **Cause:** The verdict came from one poll, and the nodes' statuses are not of one instant. The three live nodes led 4, 2 and 0 shards, and the other six shards had their quorum on the same nodes. So the two were most likely in a handover to or from the third node. That is inferred: their logs say nothing about it.
- **Fix:** While a shard has no leader, but its replicas follow one or can elect one, the command polls again, up to its `--timeout`. A transfer waits as long.
- **Cost:** The command takes its whole timeout if elections keep failing, or if it cannot reach a leader that the other nodes can. The HTTP overview and the metrics still show the instant.
- **Test:** `status_reports_the_result_of_an_election_that_is_under_way`, which fails without the fix.
