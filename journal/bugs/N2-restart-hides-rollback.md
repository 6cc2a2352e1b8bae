# A restart hid a rollback

Found by a model tester of the operator's tools, on real nodes.

**Symptom.** A node started from a disk image while its peers were down, and was restarted once. The peer that knew better then
accepted it, and a confirmed payment was spent again.

**Cause.** Each start raises the boot epoch, and only the current start's watermark was compared.

**Fix.** The node file keeps each start's watermark, the replicas that it loaded and the witnesses that have answered, until all have.
A start that an earlier one implies is dropped, so the list does not grow. A witness gets no new watermark until its answer is on disk,
since the next start would otherwise accuse an intact disk.

Reading found two more ways to the same loss, both closed:

- A start appends to the WAL before it writes the node file, so many short starts passed the peer's watermark with no new epoch. The
  start is now stored before the first append.
- A peer that started late could vote before it had answered. A loaded replica now ignores a witness until it has.

| Option | Verdict |
|---|---|
| Do not raise the epoch until every peer has answered | The WAL position rises anyway |
| One old watermark per peer, for the whole node | A witness that returns after a recovery would disqualify the recovered replicas |

**Cost.** One more synced write per start. **What remains:** a disk with no free byte cannot store the start. Only the first start after the rollback
must be on such a disk: the restart hides the rollback although space has returned.

**Tests.** `no_restarts_hide_a_rollback_from_a_witness_that_was_down`, `no_restarts_make_old_copies_pass_for_moved_ones` and
`a_vote_counts_only_once_the_voter_has_answered_the_watermark_query`. With the fix undone, 122 of 200 directed seeds lose a commit.
Expected to fail: `known_issue_a_second_start_with_no_free_byte_hides_a_rollback_from_a_witness_that_was_down`.
