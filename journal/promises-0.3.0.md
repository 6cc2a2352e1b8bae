# What Bursa 0.3.0 promises beyond 0.2.0

Model-written from the documents at commit 3f1b230. The promises of 0.2.0 still apply, except as listed under "Changed".

## Holds

|Id|Promise|Source|
|-|-|-|
|HO1|An open hold is in `balance` and `held`, not in `available`. `available` is never negative. Transfers, fees, burns, payroll and other holds spend only what is available.|docs/api.md, Holds|
|HO2|A hold ends exactly once (captured, voided or expired); no resend, failover or clock brings it back.|docs/promises.md, The promises|
|HO3|A capture never lacks funds, pays at most the held amount, releases the rest, and succeeds only before `expires_at_ms` in the shard's log. Its fee comes from the available balance or the released rest.|docs/api.md, End a hold|
|HO4|A resend of a creation is `held` and `replayed` for ever, with the true `state`; it reserves nothing and does not extend the hold. A resent void, or capture of the same amount, replays its outcome.|docs/api.md, Create a hold, End a hold|
|HO5|A refused or rejected capture or void leaves an open hold unchanged and records no event, except the first `unknown_hold`, which cancels an unused id.|docs/api.md, End a hold|
|HO6|An expired hold's funds are available within two blocks (at most 131,072 per block). While the log's time stands still, holds expire by block count.|docs/api.md, End a hold|
|HO7|Holds and transfers share one id space: a transfer with a hold's id is `id_conflict`. Lookup gives `unknown`/`hold_open`, the payment, or `hold_voided`/`hold_expired`; a cancel voids an open hold.|docs/api.md, Read a hold|
|HO8|A hold pays no fee and is not affected by congestion. It is rejected for a transfer's reasons. Limits: 131,072 per account, 1,048,576 per shard (`too_many_holds`).|docs/api.md, Create a hold|
|HO9|A frozen payer's capture is `retry_later`/`account_frozen`; its holds can be voided and expire. A capture to a closing payee is `account_closed`.|docs/api.md, End a hold|
|HO10|Events `hold_created`, then one of `hold_captured`, `hold_voided`, `hold_expired`; a capture's `debit` is the next event. Only the payment is on statements.|docs/api.md, Events|

## References, refunds and splits

|Id|Promise|Source|
|-|-|-|
|RF1|Both statements, the `debit`, `credit` and `rejected` events, the trace and the export have the reference (up to 64 bytes) exactly as sent, also after a recovery. No log has it; CSV and the CLI escape it.|docs/api.md, References|
|RF2|A resend with another `reference`, `refund_of` or `legs`, or without it, is `id_conflict`; the first use stands.|docs/api.md, Submit|
|RF3|Refunds of a transfer never total more than it, at any concurrency or age; only its payee can send them. Fees count on neither side.|docs/api.md, Refunds|
|RF4|The original is a transfer, a hold's captured amount, or the legs of a split that paid `from`. `unknown_original` is given only if no such payment exists when the refund arrives, so never after the original was `saved`.|docs/api.md, Refunds|
|RF5|A rejected or refused refund moves nothing and uses up nothing. A refund of a `saved` original waits for that credit.|docs/api.md, Refunds|
|RF6|A refund waits about 3 s (or 6 blocks), then gets `destination_unavailable`, `timeout` or `congested`; other transfers of its batch do not wait with it.|docs/api.md, Refunds|
|SP1|All legs (1 to 16) of a split are saved in one log entry, or none. It is `credited` only when every leg is.|docs/promises.md, The promises|
|SP2|`max_fee`, `fee` and `current_fee` are totals; `sequence` is that of the first cross-shard leg; lookup and cancel give the whole split's result.|docs/api.md, Splits|
|SP3|One statement line and event per leg, in order, with `leg_index`, `leg_count`, id and reference. A rejection is one event with the first payee and the total. The trace has `legs`.|docs/api.md, Splits|
|SP4|A split waits for its destinations without holding room at any.|docs/api.md, Splits|
|SP5|After a recovery that lost legs, lookup and cancel give `unknown`, and a resend pays exactly the missing legs.|docs/promises.md, Limits|
|SP6|Rejection order: cancelled, id_conflict, invalid_amount, same_account, unknown_account, unknown_original, account_closed, refund_exceeds_original, account_frozen, insufficient_funds.|docs/api.md, Submit|

## Closing

|Id|Promise|Source|
|-|-|-|
|CS1|Once `closed`, the balance is 0 for ever, and every shard rejects transfers, mints, holds, captures, refunds and split legs from and to it. Resends of earlier transfers return their first result.|docs/api.md, Closing an account|
|CS2|Every saved payment to a closing account is credited and then swept. At `closed`, its holds have ended and `sweep_to` has been credited with `swept`.|docs/api.md, Closing an account|
|CS3|A closure takes 2 to 4 blocks, and completes by itself through any failover once every shard has a majority and the holds have ended, unless it reports `blocked_by`. The request is safe to resend.|docs/promises.md, The promises|
|CS4|A closing account cannot pay or make a hold; its existing holds can be captured or voided.|docs/api.md, Closing an account|
|CS5|A sweep pays no fee, is on both statements, and under congestion goes first with up to half of the pair's window.|docs/api.md, Closing an account|
|CS6|400, 403, 404 and 409 of a close change nothing. A frozen account is closed or swept only with an admin token. The target changes only while `sweep_target_closed` applies.|docs/api.md, Closing an account|
|CS7|The audit is `ok` only if `closed_balances` is 0. A closed account that data loss paid returns to `closing` and is swept again.|docs/api.md, Audit; docs/promises.md, Limits|
|CS8|A closed account keeps its statement and external id; creating that id again returns it with `closed`.|docs/api.md, Closing an account|

## Feed, periods and export

|Id|Promise|Source|
|-|-|-|
|FE1|A reader of `/v1/events` that passes each `next_cursor` gets every event exactly once, each shard's with consecutive `index` from 0, through any failover and on any node.|docs/api.md, Event feed|
|FE2|A page without `events` and `unavailable_shards` means that the reader has everything committed before the request.|docs/api.md, Event feed|
|FE3|A shard that is down holds up no other, and is listed after 3 s. Shards share a page equally. `wait_ms` answers as soon as an event is committed.|docs/api.md, Event feed|
|FE4|After a recovery or restore, a cursor past a removed event is a 400 that names the shard; others stay valid. `latest` is a 503 unless every shard answers.|docs/api.md, Event feed|
|PE1|A period's statement has exactly the lines with `from <= unix_ms < to`; consecutive periods share no line and miss none.|docs/api.md, Past times|
|PE2|`as_of` is the balance after every line at or before it. An answer about a past time never changes, except by a recovery or restore. Up to 5 s ahead is waited for; later is a 400.|docs/api.md, Past times|
|PE3|`order=desc` gives the same lines newest first, and later transfers do not shift its pages. A cursor is valid only with its `order`, `from` and `to`.|docs/api.md, Statements|
|PE4|`unix_ms` never goes back within a shard.|docs/api.md, Events|
|EX1|An export's balances and receipts in flight sum to its supply plus adjustment, under any load. The same `--from` and `--to` give the same rows later.|docs/month-end.md, Export|
|EX2|The directory exists only if complete; an error or Ctrl-C removes the partial one. Exit 1 if the rows do not sum or a shard was recovered meanwhile.|docs/month-end.md, Export|

## Load shedding, entries in flight and catch-up

|Id|Promise|Source|
|-|-|-|
|LS1|`unknown` with `overloaded` means that this request saved nothing, and never will. It has `retry_after_ms`, and HTTP gives it within about a second.|docs/promises.md, The promises; CHANGELOG.md|
|LS2|Admission is fair: one connection fills at most 80% of a leader's queue and one payer 67%. The cluster recovers after a surge.|docs/backpressure.md, Overload|
|LS3|Both clients and `payroll` honor `retry_after_ms`, and report `overloaded` only if every attempt was shed.|CHANGELOG.md, Changes|
|LS4|A node limits the open batches of a token whose clients disconnect (503 after 1 s), until 2 s after the last disconnect.|docs/api.md, Submit|
|IF1|With up to 8 entries in flight (from 16,384 pending records), all id, balance, hold and refund promises hold, also when a leader loses an entry.|docs/architecture.md|
|IF2|A version 7 id up to 10 minutes late is deduplicated by the memory index, also right after a failover or restart. New ids from right clocks never need the archive.|docs/storage.md, The memory index|
|IF3|A replica's catch-up does not slow the commits of the others. `/readyz` of a restarted node waits until it has applied what it missed.|docs/architecture.md, Catching up; CHANGELOG.md|

## Recovery, retained histories and resend

|Id|Promise|Source|
|-|-|-|
|RS1|A majority of moved or restored replicas waits for the operator. `resume-shard` continues from the log that they would elect and loses nothing that any copy holds; it refuses unless all answer and none is known to lack anything.|docs/recovery.md, Moved replicas|
|RS2|No shard is rewound except by an operator with a key, or by a rollback without a witness. `recover-shard` refuses while any replica follows a leader of an open shard.|docs/promises.md, Retention; docs/recovery.md|
|RS3|Exit codes of `recover-shard`: 0 open, 1 refused and unchanged, 3 reconciling, 4 repeat. A delayed recovery never replaces a later one.|docs/recovery.md, Lost replicas|
|RS4|The report's `intact_cursor` and `intact_until` precede every lost transfer.|docs/recovery.md, What to resend|
|RS5|After all its replicas restart, a shard waits up to 5 s for the other shards, and stops as `rewound` if one holds a transfer or account that it lacks. A starting node asks its peers (1 s) whether its disk was rolled back.|docs/promises.md, Faults|
|RS6|A recovery undoes no revocation that any connected node knows of. A restored capture ends its hold.|docs/promises.md|
|RT1|A replica's history is deleted only if the shard's history contains it, or by the operator; otherwise it stays in `state/retained-*` and `status` lists it.|docs/recovery.md, Retained histories|
|RT2|`retained show` lists each transfer that the retained history paid after the fork, as `paid` or `missing`.|docs/recovery.md, Retained histories|
|RE1|`bursa resend` pays each listed transfer at most once under its original id, only when funded, with existing accounts and an unfrozen payer, so none is rejected. A `withheld` id stays unused.|docs/backup.md, Resend|
|RE2|It recreates lost accounts and maps their ids, sends a refund after its original, withholds `missing_leg` splits, and captures a hold that the backup has. Exit 0 means that every transfer is paid; 2 that nothing was sent.|docs/backup.md, Resend|
|BK11|`backup create` exits with 0 only if the backup restores. An interrupted one blocks no other; an interrupted `restore` or `init` can be repeated.|docs/backup.md, Back up|
|BK12|A restore has the cut's closures and holds, drops tokens except `--keep-tokens`, and refuses an ambiguous newest backup. `--export` lists the archive's events after the cut.|docs/backup.md, Restore|
|AR9|`set-archive` to a new URL copies what the new store lacks; after exit 0 the old store can be deleted. An outage shows as `degraded` while it lasts.|docs/archive.md, Moving it|

## WAL repair and format 4

|Id|Promise|Source|
|-|-|-|
|WL1|A start deletes or overwrites no damaged WAL file. Replicas fill each other's gaps, and the shard resumes if each possibly committed entry has one intact copy and a majority knows where its logs end. Otherwise it serves nothing and keeps every intact entry.|docs/storage.md, Damage to the WAL|
|WL2|One flipped bit in WAL metadata, a snapshot or `node` loses nothing. `EIO` is damage only after five attempts.|docs/storage.md|
|WL3|A replica that lost entries votes only for a log at least as good, and does not campaign. One whose end is unknown never votes under its id again.|docs/storage.md, Damage to the WAL|
|WL4|The WAL is scrubbed while running, and new snapshots replace damage.|docs/promises.md, Faults|
|UP6|Data of 0.1.0 and 0.2.0 converts in place to format 4, also through a crash, with no `resume-shard`. Older versions then refuse the directory.|docs/operating.md, Upgrade|
|UP7|Stored statement cursors of 0.2.0, and its backups and archives, keep working. `bursa/2` clients get 426. Payroll batches of 0.2.0 are not paid again.|CHANGELOG.md, Upgrading|

## Health and tokens

|Id|Promise|Source|
|-|-|-|
|HS7|`healthy` means that every kind of transfer can be paid now and after any one node fails. One or two nodes give `no_redundancy`; a closed shard or full disks give `unavailable`.|docs/operating.md, Health|
|TK13|Of other accounts, a limited token learns only which ids exist, which are closed, and the shards' totals. It gets no feed and no recovery report.|docs/api.md, Tokens|
|ID13|A cancel that names the payee of an arrived receipt is a 409.|docs/api.md, Cancel|

## Changed

|Id|Now|
|-|-|
|RC2|Withdrawn: a restored majority waits for `resume-shard` or `recover-shard` (RS1).|
|BK3, BK9|See BK11 and BK12.|
|BP11|See LS1.|
|HT2|A 4xx changed nothing, except a cancel that names a payee.|
|L16|`recover-shard` takes a key, not a token.|

## New limits

|Id|Limit|
|-|-|
|L28|A recovery can lose closures, hold creations and voids, local or uncredited legs of a split, and refunds (which then no longer count).|
|L29|A rollback without a witness, or a recovery that revives a stale debit, can pay a closed account; the audit fails until it is swept.|
|L30|A clock that jumps ahead expires holds early, and the shard's time stands still afterwards.|
|L31|With `receipt_quota` below about 16, many legs to one shard may never have room.|
|L32|A lasting overload starves the payroll shards; HTTP clients that time out after 1 s and resend at once keep the cluster overloaded.|
