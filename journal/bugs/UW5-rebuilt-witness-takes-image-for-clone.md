# UW5. A rebuilt witness accepted the vote of a resumed original

Found by a model tester of the fix of [TS1](TS1-resumed-original-votes.md), on real nodes. That file has the rule, its options and its cost.

**Symptom.** A node moved to an image, and another voter was then rebuilt. While that voter was cut off, the image and the leader confirmed a payment. The
original resumed, formed a majority with the rebuilt voter, and the payment was lost.

**Cause.** The rebuilt witness had the image's boot epoch, but had not received its query, and so took it for a drill's.

**Fix.** A boot epoch is a drill's only if it rose between two reports to the same process of the witness, with no query between them.

**Tests.** `a_vote_counts_unless_a_copy_has_taken_over_the_voter`.
