# UW3. A move within a drill on disk images stopped the live cluster

Found by a model tester of the fix of [TS1](TS1-resumed-original-votes.md), on real nodes. That file has the rule, its options and its cost.

**Symptom.** A drill on images moved the files of two voters, and its records then reached the live nodes. Both intact voters lost their votes, which left only
`recover-shard`. It was a regression of `ae1edab`.

**Cause.** Images keep the live incarnation, and form an intact majority among themselves. So their moves superseded the live nodes, and that record was final.

**Fix.** No record is final for a running node. A superseded replica keeps serving while it has a leader, and otherwise compares its log with all other voters.
Two resumed originals of copied files are therefore no longer stopped, as in `af9cd2a`.
A first version refused to compare logs with a pending membership entry, which no leader was left to commit.

**Tests.** `two_voters_keep_serving_after_the_records_of_an_image_drill_have_reached_them`, `three_suspect_voters_resume_after_an_image_drill_without_the_operator`
and `a_suspended_leader_resumes_with_an_uncommitted_membership_entry`.
