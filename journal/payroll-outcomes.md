# What a payroll is reported as

**Problem.** The state of a row or a run was inferred from what the shard lacked: a row without a record was `rejected`, and a batch without a run was `cancelled`. Neither
decided what a later commit paid. The options below were compared by reasoning, and only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| How does a row without an account get a record? | It gets none, and reads `pending` | Kept for files, whose rerun is documented to pay it. A complete draft has no pending row. |
| | The committer cancels its id | One request per row, and the rows stay rejected if the commit is then refused. |
| | A new kind of row in a run | A new page encoding and record kind, and no fix before finalization. |
| | The run sends it to the last id of the payer's shard and asset | Chosen. The ordinary rule rejects it, within the run. A lookup of its id shows that payee and `unknown_account`. |
| What does a revocation do to a run? | The scheduler skips runs of revoked tokens | Derived state again, and rows that wait for their destination would still be paid. |
| | A stored `held` state that keeps the reservation | A leaked token would keep the funds blocked. Resuming needs a path that skips the guards, and a file's rerun would resume rows that are not in the file. Clients that wait for the end would wait forever. |
| | A cancel with its own cause | Chosen. It is what a recovery does: the rows stay unpaid until a commit or a file has passed the guards again. The reservation is freed meanwhile. |
| What remains of an expired run? | A flag in the record | It lacks the rejected count, the fees and the cause, and needs a new status encoding. |
| | Its summary | Chosen. No encoding changes, for 1 KiB per batch. |
| What does the resend of a refused commit get? | 409 for its revision | A caller that has lost the first answer would never see the problems. |
| | The checks again, without a start | Chosen. It gets 409 for its revision only if they pass. |

The node that leads the shard adds the caller's token to a start, so the runs of 0.4.0 clients have one too.
