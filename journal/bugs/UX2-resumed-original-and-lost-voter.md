# UX2. A resumed original and one lost voter stop their shards

- **Found by:** a model tester of the fix of [TS1](TS1-resumed-original-votes.md), on real nodes. It is a cost of that fix: `af9cd2a` served the right balances in 2 of 2 runs with copied files, and on two of three shards with an image.
- **Shows as:** Node 0 is paused, and a copy of it confirms payments and is stopped. Node 2 is wiped and restarted, and the original resumes. Node 1 has every payment, but all three shards stay leaderless until `recover-shard`, in 3 of 3 runs. If node 2 is only down, they wait for it.
- **Cause:** The original's vote is suspended, and `compare_logs` needs all other voters, none of them lost.
- **Status:** Open, since serving there can lose a payment. End the original's process before you start the copy.
- **Why:** The copy and node 2 were a majority, and can have confirmed a payment while node 1 was down. That payment is then only on the copy's disk, which the operator may still have.
  In both cases the nodes see an original that was told of a copy, one intact log that is ahead of it, and a wiped voter. So any rule that serves in the first case serves an old balance in the second.
- **Tests:** `known_issue_a_resumed_original_and_a_wiped_voter_stop_their_shard` is the first case. `a_resumed_original_does_not_serve_with_a_lagging_voter_after_the_third_is_wiped` is the second, and differs only in which voter is wiped.
