# Payroll: a run that the payer's shard reserves and pays

## Problem

The guards existed only in `bursa payroll`. A portal had to send plain transfers: a half-funded batch of 200,000 paid half of the people and rejected the rest for good, and
the command line then paid the same rows again. A run also stopped with its client.

## What moves to the shard

These were compared by argument. Only the last was built.

| Option | Cost |
|---|---|
| The shard runs every guard at the commit | The guards read other shards (external ids and their look-alikes), the statement (batches of 0.1.0), and up to 16 ids per row. That needs a new protocol between shards, and a second of the leader's thread for a million rows |
| A gateway runs the old client in the background | No format change, but the run dies with that node, and nothing is reserved |
| **The committer runs the guards, and the shard reserves and pays** | The rows are stored twice: as a draft, and as the run's payments |

So the guards are still one implementation, in the `payroll` crate, which the command and the node that serves `POST /commit` both call. The shard repeats what concurrent committers
could pass together, as before: the name, the revision of the comparison, and each row's claim of its payee. A start names the draft's version, the batch's previous run and the last recovery,
and is refused if any has changed. The client's pacing and its `Pay` requests are gone; the shard still accepts those from older binaries. The client's restoration of claims stays, since
only a file can say which batch a restored debit belongs to.

## The reservation

| Option | Cost |
|---|---|
| One hold, with partial captures | A new kind of record per row, which doubles the history, and every reader of holds must learn it |
| Balances stored net of it, like holds | The audit, exports, backups and closures must each add it back |
| **A sum per payer that a debit subtracts, like a debt** | One test of an absent map per debit. No event shows it, so the history alone no longer justifies `insufficient_funds` for that payer |

A reserved row spends its own amount as a capture spends its hold. The update that settles rows is in the entry of their debits, so the sum is always that of the pending rows.
That needs `balance >= debt + reserved`. Only a restored debit takes money without the rule for a debit, and a recovery has cancelled every run by then.

## Recoveries

Resuming a run after `release-payroll` was the first plan. But a recovery can lose the cancel of a whole run, which no admin would think of repeating, and the run's ids are stale
if a lost retry has paid a row. So a recovery cancels all runs, also a lossless one, and the next commit repeats every guard. The price is that a scheduled payroll must be committed again.

## Paying

The leader submits rows to itself as ordinary transfer requests, so the search for ids on disk, windows, fees and later rules need no second path. It waits for the check of its peers after
a restart, as clients do; otherwise a rolled-back shard would resume a run that was cancelled. A frozen payer's reserved rows wait instead of being rejected, since a short freeze would
otherwise reject half of a payroll for good. A scheduled run refreshes its batch hourly, or its claims and its rows would expire before it pays.

`execute_at` uses the leader's own clock. The entry's time stays ahead for ever after one wrong leader, and the count of blocks stands still while the cluster is stopped.

## Measurements

1 million rows over HTTP, on six nodes and 64 shards, beside a payer of the same shard that sends one transfer at a time. The build was the development profile, and other work kept the
32-core machine at a load average of 72 to 86. No run was on an idle machine. Balances and the audit were right in each.

| Rows that may wait for an entry | From the commit until all are credited | The other payer's median | Its maximum |
|---|---|---|---|
| 8,192 | 3.5 and 4.1 s | 105 and 107 ms | 165 ms |
| **16,384** | 2.5 and 2.3 s | 145 and 140 ms | 193 ms |
| 32,768 | 2.2 and 1.9 s | 217 and 212 ms | 374 ms |

An entry that claims payees is a barrier, so the run moves one entry per commit, and the other payer waits for two or three of them. Tracking claims and reservations in the speculative state
would remove that trade-off, and was not tried. The leader spends about 0.5 microseconds per row, a third of it on the bitmap of claims.

The commit took 2.5 to 3.6 s: it derives, looks up and uploads a million ids. With a leader kill after a quarter of the rows, paying took 1.7 s at a load of 56 with 32,768 rows, and 3.5 s at a load of 152 with 16,384.

On an idle machine with a release build and that kill, the commit took 1.95 and 1.97 s, and paying 1.46 and 1.48 s. So the goal of 3 s is met from the commit's answer, and missed by 0.4 s from its
request. The other payer waited for at most 166 ms. Of the commit, 1.05 s is the lookup of the ids, 0.25 s that of the payees, 0.18 s the upload of the payments, and 0.13 s reading the draft.
The lookup takes exactly the 1 µs per id at which a node paces heavy reads while any write arrives. I left that, since it protects writes from ids that are dearer to look up.

At a load of 160, `payroll run` took 8.9, 8.5 and 11.4 s, alternating with 6.4, 8.0 and 7.2 s for a release build of the client that sent its rows itself. The profiles differ, so
that only bounds the cost of storing the payments first. Ten million rows took 74 s, and fill almost all of a payer's 256 MiB; the old client needed about a sixth of that.

With reservations ignored on purpose, only 2 of 200 simulator seeds noticed, since few payers run short while a run is pending. That is too few for a stable test, so the ledger's tests cover the rule.

A scheduled run of 1 million rows survived the wipe and the rebuild of each of its three replicas in turn, and was then paid.

## What a second model's tests found

Concurrent commits, cancels, pages and files, killed gateways, a lossy recovery and a restore paid nobody twice. The faults were in what was reported, and in one cancel.

| Fault | Cause | Fix |
|---|---|---|
| After a recovery, `GET` counted 1,827 rows as paid when 2,444 were | A restored debit has no run | The node looks the draft's rows up. Matching debits on the shard fails if the run was lost too |
| A file that paid 1 of the 3 rows of a cancelled draft made it `complete`, and the other rows `payee_already_paid` | The latest run was taken for the draft's | The same lookup, whenever the ended run is another's |
| A paid batch was `cancelled` with no paid row | A discarded draft hid it | A new run drops such a draft, which otherwise shows the record's payments |
| A second commit was `complete` while its payees' shard was down | Its run forgot the earlier one's uncredited rows | It inherits their sequences |
| A row whose `external_id` got its account later was `payee_already_paid`, and one with a scheduled retry was `rejected` | Both were guessed from the missing record | The claims and the run decide |
| Ctrl-C in a duplicate command ended the first with unpaid rows, and a duplicate undid `payroll cancel` | Both cancels had one cause | A command resumes after `interrupted`, and stops after `request`. Not cancelling at all would leave a killed command's run paying |

## Delayed requests

A draft's writes had no precondition, on the argument that the control totals would show a stale page. They do not if the correction only changes a payee: the delayed copy of
the first upload then undid it, and the commit paid the wrong account. A delayed `PUT` could also restore an earlier `execute_at`, and a delayed commit could pay a later draft.

| Option | Verdict |
|---|---|
| The request names the draft's exact version, like a freeze | Pages could no longer be sent concurrently |
| The commit names a digest of all pages | The client must keep state between its calls |
| A page cannot be replaced | A correction would need a new draft, which a delayed page reaches too |
| **The request names a revision, and fails if its own part was written since** | Chosen. Concurrent pages share one revision |

As with freezes, a write that changes nothing still advances the revision, and a node reads the revision itself if the request has none. That costs one read per page.
A commit starts nothing if another has followed its revision, so a delayed `retry_rejected` does not retry twice. A cancel has no precondition, since it pays nobody and must not fail.
