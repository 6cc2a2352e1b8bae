# UX2. A resumed original and one lost voter stop their shards

- **Found by:** a model tester of the fix of [TS1](TS1-resumed-original-votes.md), on real nodes. It is a cost of that fix: `af9cd2a` served the right balances in 2 of 2 runs with copied files, and on two of three shards with an image.
- **Shows as:** Node 0 is paused, and a copy of it confirms payments and is stopped. Node 2 is wiped and restarted, and the original resumes. Node 1 has every payment, but all three shards stay leaderless until `recover-shard`, in 3 of 3 runs. If node 2 is only down, they wait for it.
- **Cause:** The original's vote is suspended, and `compare_logs` needs all other voters, none of them lost.
- **Status:** Open. No fix was tried. End the original's process before you start the copy.
- **Ideas:** None that is safe. The copy and node 2 could have committed without node 1, so resuming from node 1's log could lose a confirmed payment. That decision is left to the operator.
- **Test:** `known_issue_a_resumed_original_and_a_wiped_voter_stop_their_shard`. In `the_resumed_original_of_a_moved_node_does_not_vote`, the same shard serves if that voter keeps its disk.
