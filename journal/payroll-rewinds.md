# Payroll: exact rules for completion, rewinds and `resend`

## Problem

Version 0.3.0 had five known ways to pay a row wrongly or to misreport a batch. They had three causes.

| Cause | Effect |
|---|---|
| A file's digest covered the ids of its rows, which a retry changes | A retry stored the file again. Completion had to guess whether two digests were one file, and guessed wrongly both ways. A resumed retry was compared with the batches that the shard's clock called later. |
| A pending row counted as payable | After a rewind, a run paid a row whose cancel was lost, unless the payer's statement showed a transfer that looked like a replacement |
| An id does not show its row | `resend` searched the statement for the payee, within a day of the cut. It missed a corrected amount, and withheld bonuses and ordinary transfers. |

The options below were compared by argument. Only the chosen ones were built.

## The digest

It now covers each row's first id, payee and amount. The first id is a hash of the batch's name and the reference, so a retry changes nothing,
and a file that 0.3.0 recorded without a retry keeps its digest. Hashing the reference itself would have needed a second pass over every file to recognize those.

The ids in the digest had one use: a retry was not a resumption, and so was compared with other batches. The opening now says that it is a retry,
and is compared each time. A retry that overlaps another batch therefore needs `--allow-same-content` on each resumption.

## Lost rejections

Nothing that survives a rewind separates a cancelled row from an unsent one, so any search of the ledger is a guess. The shard keeps the recovery count at
its last release, and refuses pending rows while its own count differs.

| Option | Why not |
|---|---|
| Refuse only the batches that predate the rewind | A batch whose record was lost looks new |
| End the refusal after 7 days | A correct answer would rest on a clock |
| Take the recoveries of earlier versions as released | A cancel that was lost just before the upgrade would be paid, now without even the search |

Every payroll write also names the recovery that its client has seen. Before, only payments had a precondition, so a delayed completion could mark
a batch whose payments were lost.

## `resend`

The list now names a row's batch and reference, so all its ids can be looked up. That alone leaves a race with a run or a second `resend`.

| Option | Result |
|---|---|
| Counts of the payer's paid and resent rows as preconditions, as in 0.3.0 | Two resends pass together, and any other batch of the payer stops a resend |
| Send all 16 ids, and let the shard look them up | Exact, but a new kind of lookup on the path of every transfer |
| **Cancel the ids before the listed one, then pay it** | Chosen. It restores the rule that an id is sent only after all earlier ones are rejected, so the ordinary check of ids decides every race. |

It costs one cancel per earlier id of a retried row. Both counts are gone from the state and the protocol.

Two parts of the first design were wrong:

- `kind=transfer` was to declare an ordinary transfer. But the export of `restore` gives payroll rows that kind too, so resending an export would have paid them
  unchecked. An export is recognized by its other columns, and has a new one, `is_payroll`.
- Only older batches were to keep the search beyond 16 ids. A batch whose record is lost has no age, so every search keeps that depth. It is at least 16, which makes it
  exact for every row that this version has sent.

A later review found two double payments in what was built:

- An export that had lost its column `shard` or `event` passed for the operator's own list, and was paid although `is_payroll` was `true`. That column now decides wherever it is set.
- `resend` took an absent claim for an unpaid payee, also after the claims had expired. Like a run, it now needs a batch that has all its claims.

Without the statement's search, `resend` no longer notices a payee that was paid under another batch name, or under another reference whose batch a second rewind has lost.
Neither differs from a bonus, which it must pay.

## Removed, and the cost

`resend`'s search of the statement and of replaced accounts (203 lines), the search for replaced rows (about 85), the list of rewinds in the protocol, and the ordering of
files by time are gone. So are three uses of time: the day before a cut, the 7 days after a reopening, and the time at which a file was stored.
Identifying rows takes about 250 new lines.

After a recovery or a restore, payroll on that shard waits for one command or one flag. A run makes no further request, and no longer reads the statement. Latency was not measured.

## In the simulator

The real client needs Tokio's timers and unseeded randomness, so the simulator has its own state machine with the same requests. It tests the shard's rules, and
the rule of the ids. The client's own guards are tested on real nodes.

Of 200 seeds, 71 detect a payee that is paid twice, 37 the completion of another file, and 58 a payment without a release, the last with the loss of two nodes as their focus.
