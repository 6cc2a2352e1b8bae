# UW1. After a move to a disk image and back, the resumed image voted

Found by a model tester of the fix of [TS1](TS1-resumed-original-votes.md), on real nodes. That file has the rule, its options and its cost.

**Symptom.** A node moved to an image, which was then paused, and back to its resumed original. The original confirmed a payment with one voter. The image
resumed, formed a majority with the third, and the payment was lost.

**Cause.** The original kept its replica id under a new incarnation. The image's incarnation was then only *replaced*, which witnesses admit.

**Fix.** A notice lists all of the witness's records of the node. With its new incarnation, a node that was taken over supersedes its old one and every other
that is not replaced yet. That covers a paused copy of its files too.

**Tests.** `an_original_that_resumes_its_replica_supersedes_the_other_processes`.
