# OP9: `resume-shard` took old copies while their witness was down

- **Found by** a model tester.
- **Showed as** a healthy cluster without a confirmed transfer, although no node was declared lost.
- **Cause.** A witness that did not answer counted as one that had heard nothing.
- **Fix.** Each witness must have a leader that a majority follows, or else each of its nodes must answer or be in `--lost-nodes`.
- **Cost.** Moved files wait for those nodes, or for that declaration.
- **Test.** `resume_shard_takes_no_copies_until_the_nodes_of_a_stopped_witness_are_declared_lost`.
- **Open, as in [SK1](SK1-old-copies-pass-for-moved-beside-stopped-witnesses.md).** Copy a shard and its witnesses at time T. In one run the cluster stops there and is moved. In another it confirms a transfer, and the copies
  then replace it. The nodes start from the same bytes in both, so no check can accept the first and refuse the second: `known_issue_old_copies_of_a_shard_and_its_witness_pass_for_moved_ones`.
