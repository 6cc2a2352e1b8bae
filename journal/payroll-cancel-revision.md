# The revision of a payroll's cancel

**Problem.** The cancel had no precondition, since it "must not fail". So a delayed one stopped a later run, and a confirmed one did not stop a delayed commit. Only
drafts had a revision, but a cancel also stops the run of a file, which has no draft. The options below were compared by reasoning, and only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| Which later writes refuse a cancel? | Only a later draft or run | A delayed cancel would discard pages that were confirmed after it. |
| | Any | Chosen. The clients read the revision again, so their cancel still does not fail. A resend gets 200 while the last write is a cancel. |
| What is the revision without a draft? | A stored counter per batch | It needs a snapshot section and a new status encoding, and must outlive the draft and the run. |
| | The run's start time | Two runs can have the same time, as after a clock's jump. |
| | 40 bits of the run's random id | Chosen. A cancel tests only equality, and a draft's revisions start at the Unix time in milliseconds, above 2^40. With a draft, a file's run advances the draft's revision. |
| What stops a commit that has passed its check? | The cancel drops the stored payments | It already did. A commit can store them after the cancel. |
| | A complete draft becomes `Cancelled` | A repeated commit would get 409 although it has paid, and a deliberate retry would need a new upload. |
| | The cancel changes the draft's version | Chosen. The shard already refuses a start with another version. The latest run gets the new version too, so it still belongs to the draft. |

**Rolling upgrade.** A 0.4.0 node refuses `revision` on a cancel with 400, and a 0.4.0 client does not send it. If new nodes required it at once, no client could cancel
on every node. So they require it from cluster version 9 on. The other writes need their version at once, because 0.4.0 accepts it.
