# A delayed cancel stops a later payroll (PY6, KA14)

Found by a model tester. An expected failure already showed it for a draft.

**Symptom.** A cancel timed out in a paused node. The client cancelled through another node, uploaded the payroll again and committed it. The first cancel then
arrived, and nobody was paid.

**Cause.** The cancel had no precondition, so the shard applied it to whichever draft or run the batch had.

**Fix.** `RunAction::CancelBatch` has the batch's revision, and the shard checks it. The clients and `payroll cancel` read the revision, and read it again after a
conflict. See [the design](../payroll-cancel-revision.md).

**Cost.** One more read per cancel, a new action and a new update in cluster version 9. Once that is active, the cancel of the Python and TypeScript clients of 0.4.0
gets 428. Until then, only the node that receives the request checks its revision, so a copy that is delayed between nodes can still cancel a later run.

**Tests.** `a_delayed_cancel_keeps_a_later_draft_of_its_batch`, `a_delayed_cancel_keeps_a_later_run_of_a_file` and `a_delayed_cancel_does_not_stop_a_later_run`.
