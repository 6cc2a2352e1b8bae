# A delayed commit pays rejected rows after a confirmed cancel (PY21)

Found by a model tester.

**Symptom.** A payroll was complete, with rejected rows. A commit with `retry_rejected=true` timed out, and the client cancelled the payroll to be sure. The commit then
arrived with a revision that was still current, and paid those rows.

**Cause.** The cancel of a complete payroll changed nothing. Delayed terms with `replace=true` had the same gap: they were compared with the last write of the terms,
so they replaced a draft that had been committed since, and dropped its results.

**Fix.** A cancel advances the revision, and counts as the last commit and the last write of the terms. It also changes a committed draft's version, because a node
checks a commit's revision seconds before it starts the run. Terms must have a revision from after the last commit.

**Cost.** A new update in cluster version 9, and no new stored field. The fix needs that version.

**Tests.** `a_delayed_commit_or_replacement_does_not_follow_the_cancel_of_a_complete_payroll`, and `a_cancel_of_a_complete_draft_fails_a_commit_that_has_checked_its_revision`.
