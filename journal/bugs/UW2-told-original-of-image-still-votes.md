# UW2. The resumed original of a disk image still voted after a witness had told it

Found by a model tester of the fix of [TS1](TS1-resumed-original-votes.md), on real nodes. That file has the rule, its options and its cost.

**Symptom.** An image and one voter confirmed a payment while the third was down. The original resumed and was told by a node without a replica. It then formed
a majority with the third voter, and the payment was lost.

**Cause.** A higher boot epoch only made the node wait for a commit. Only the witness with the record ignored its replicas.

**Fix.** A replica of the told node becomes suspect as soon as it has no leader, and needs the logs of all other voters.

**Tests.** `a_notified_original_does_not_vote_with_a_voter_that_missed_its_image`.
