# UW4. One query from a drill's images made the live nodes ignore each other

Found by a model tester of the fix of [TS1](TS1-resumed-original-votes.md), on real nodes. That file has the rule, its options and its cost.

**Symptom.** Images booted for 4 s before they were isolated, and reached the live nodes again later. No shard served from then on. It was a regression of `ae1edab`.

**Cause.** A witness took a higher boot epoch for a real start if any query of that node had preceded it. The ignored nodes then needed a commit, which was impossible.

**Fix.** A report of the running original cancels a query that is at least 5 s old. Nodes that ignore each other anyway recover by comparing their logs, without a commit.

**Tests.** `a_vote_counts_after_a_drills_report_if_the_voters_last_query_has_ended` and `three_suspect_voters_resume_after_an_image_drill_without_the_operator`.
