# UC1. While disks were slow, a shard whose leader had stopped elected no other

- **Found by:** a model tester of the core, on real nodes. 0.2.0 has it too.
- **Showed as:** With syncs of 2 s or more on three nodes, a killed leader's shard had no leader after 120 s, and its term kept rising. The simulator then showed the same when only one of the two survivors was slow.
- **Cause:** An election takes up to four appends, but a candidate waited at most 6 s: both its backoff and its estimate of an append had a cap. Each vote arrived after the candidate had left the term.
- **Fix:** Each failed election doubles the cap on the estimate, from 1.5 s to 15 s. After four failures, the estimate also counts the longest recent stall of the fastest reachable voter.
- **Options:**

  | Option | Verdict |
  |---|---|
  | No cap on the estimate | One pause or wait for space would delay the next split vote by four times its length |
  | No cap on the backoff | After a long outage, a voter that returns would wait about as long again for the next request |
  | Only the candidate's own appends | Built first. A fast candidate still left the term before a slow voter had answered. |

- **Wrong guess:** The first test used the simulator's random disk delays, and passed without the fix, since some term always drew short ones. It needs a constant delay.
- **Cost:** After four failed elections, a lost vote is requested again after up to 60 s instead of 6 s, if every reachable voter or the candidate has lately stalled. [A voter's restart](UW6-restarted-voter-waits-for-election.md) ends that wait. Appends of much over 15 s can still prevent an election.
- **Test:** `a_stopped_leader_is_replaced_while_every_append_takes_seconds` and `a_stopped_leader_is_replaced_while_the_appends_of_one_survivor_take_seconds`. Both fail without the fix. Expected to fail: `known_issue_no_leader_is_elected_while_every_append_takes_a_minute`.
