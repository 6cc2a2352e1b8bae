# Closing an account

A destination cannot refuse a receipt: it is saved, and P1 says that it is credited. So an account that is only marked closed on its
own shard keeps collecting money, and only the sources can stop that. The problem is to tell every source, to know when the last
earlier receipt has arrived, and to make each transfer pay almost nothing for it.

## How sources learn of a closure

| Option | Why not |
|---|---|
| Return the payment from the destination | `credited` would no longer mean that the payee has the money, and the payer may have closed too. |
| Forward late credits to the sweep target for ever | Needs no protocol, but a payer is never told, and the balance is not 0 for ever. |
| Ask the destination before each payment | A round trip for every transfer. |
| The client tells every shard | It stops when the client does, and nothing tells a rewound source again. |
| Put closures into the receipt stream | They would take window, and wait behind a flood. |
| **A log per shard, which every peer copies** | Chosen. |

A position in the log is a count and a checksum. The owner sends pages from the peer's last reported position. The peer commits a page,
notes its `next_send`, and reports the position as drained once that sequence is acknowledged. The owner stores only the minimum over
all peers; a new leader asks again.

The first plan had the source report `next_send`, and the owner wait for its own `next_expected`. A busy pair then never finishes if the owner
keeps the latest report, and a report from before a rewind names a sequence that never comes if it keeps the first. The source knows both
numbers, so it judges.

An entry that changes anything but payments is a barrier to the pipeline. Committing each page on arrival would have put up to 63 barriers
into a hot shard's block, so everything but the request itself happens at seals, which are barriers already. That makes a closure take about
three blocks instead of a few round trips, and bounds the messages per pair and block.

## Rewinds

- **A source that lost closures** must not pay before it has them again. Feedback and state reports carry the end of the owner's log. A source
  resumes a halted pair, or passes its check of the peers after a restart, only once it has copied up to an end that it heard in this term.
  A handshake of its own would have doubled the messages of every election, also in a cluster without a closed account.
- **An owner that lost closures** has a log that its peers' positions are not in. It then sends the log from the start, and they keep their sets.
  Such an account was open on its own shard and refused by the others, until version 9 [removed it](recovered-ids.md#lost-closures) when the pair resumes.
- **A sweep has no client id,** so a rolled-back owner would sweep the same balance again under a new one, and the recovery account would pay for
  one of them. A cross-shard sweep therefore waits until its destination has confirmed this term, which it does not if it holds a lost receipt.
- **A closed account can still be paid** after data loss. I expected that only from a rollback without a witness, and left the sweep to the operator.
  Seed 1041246, one of 33,600, found another way: a recovery from a stale replica revived a debit that the source's confirmation had not covered.
  The leader now checks 4,096 closed accounts per block, and sweeps one that has funds. A test on each credit would have cost every replica a lookup.
  Until then the audit reports `closed_balances`. A backup checks only the sum, so that it is not refused meanwhile.

Removing the first guard, the third or the wait for acknowledgements fails one test each in `crates/ledger/tests/ledger/closures.rs`.

## The sweep

| Question | Choice | Alternative, and why not |
|---|---|---|
| When | At each seal that finds an available balance | Once at the end is one statement line, but a dead shard or a 30-day hold would then keep all of the money. |
| Fee | None. Sweeps precede the auction, and take up to half of the window | A `max_fee` can lose for ever, and a fee from the balance surprises the customer. Each account closes once, so there is little to gain by it. |
| The target closes | The closure reports `sweep_target_closed`, and takes a new target | Following the chain pays an account that nobody named, and loops if two accounts name each other. Making the target wait deadlocks then. |
| A frozen account | The client asks for the admin's permission only after a refusal | If every admin request carried it, a later freeze could not stop the sweep. |
| The external id | Stays with the closed account | Freeing it would let a late resend of the creation make a second account, and a payroll file pay a stranger. |

A sweep first asked for window by counting as an offer. With a quota of 1 and four shards no window is reserved, and the moving average of one
offer per block stays just below 1, so it never got any. Waiting sweeps are now added to the demand.

## The set

Every replica holds all closed accounts of the cluster, as a Roaring bitmap: 2 bytes per account, and at most 5 MB for 40 million ids. Its own
accounts also take a log element and a target each. With 401,147 of 40 million closed, a snapshot grew by 1.1 MB.

`cargo run --release -p bursa-ledger --example throughput -- 2500 500000 10000` closes 1% of the accounts, and then times transfers between uniformly
drawn open ones. The machine had a load of 100 to 190 on 32 cores, and single runs differed threefold. Applying an entry does not read the set, so the
ratio of the two times is the steadier figure.

| Check in `Decisions::check_funds` | Runs | Build, best and worst (ns) | Build per transfer over apply per record |
|---|---|---|---|
| None | 6 | 128, 507 | 5.0 to 6.6 |
| No account is closed | 7 | 146, 243 | 5.1 to 6.6 |
| Roaring alone | 3 | 918, 2,315 | 30 to 32 |
| A filter of 16 bits per account before it | 3 | 306, 355 | 8.8 to 10.2 |
| **A filter of 64 bits per account,** at most 8 MiB | 7 | 174, 406 | 6.0 to 8.3 |
| The same, with each shard's payers in one region | 4 | 167, 370 | 6.9 to 7.9 |

Roaring's two binary searches miss the cache at almost every step, so the filter stays. Regions gained nothing that this could measure, and were
dropped. With 1% closed, building costs about a quarter more in this worst case, where 64 leaders share one cache. That is about 35 of the 1,842 ns that a
transfer takes in all, but it is on the leader's serial path.

With no closed account, the check first cost 31 instructions per transfer (Cachegrind). Testing once per entry for an empty set left 3, of 1,500 in the
ledger. An entry has 17.2 bytes per record before and after. Feedback has 2 bytes more, and about 8 once its shard has closed an account.

## Times

Three nodes on that machine, 500 ms blocks, the test profile.

| Shards | `bursa account close`, 5 runs | Many at once, from 32 Python threads |
|---|---|---|
| 64 | 1.4 to 1.5 s | 5,000: sent in 14.6 s, the last closed 2.0 s later |
| 1,024 | 1.4 to 1.9 s | 2,048: sent in 31.8 s, the last closed 27.2 s later |

When all 1,024 shards close accounts at once, a million pairs exchange messages, here on three core threads. That run repeated an unconfirmed page every
block; it is now repeated every third. In the example above, without Raft, one thread closes the 401,147 accounts on 64 shards in 4.7 s at best.

## Details as of `6731f75a`

### Closing an account

A shard appends each account that starts closing to a log. At each seal it sends the new part to every other shard, which commits
it to its own set of closed accounts and reports once its earlier receipts are acknowledged. The closure completes when all have.
Feedback carries the log's end, so a shard that was rewound copies what it lacks before it pays again. The set is a Roaring bitmap
behind a bit filter: per replica, at most 5 MB and 8 MiB for 40 million accounts.

### Closing an account

`POST /v1/accounts/41/close` with `{"sweep_to": 7}` closes account 41 for ever, and moves its money to account 7.
`GET /v1/accounts/41/closure` shows the progress, and is a 404 while the account is open. Both return:

```json
{"account": 41, "status": "closed", "sweep_to": 7, "swept": "1250", "balance": "0", "held": "0",
 "pending_shards": [], "blocked_by": null}
```

| `status`, also of the account | Meaning |
|---|---|
| `closing` | The account cannot pay or make a hold. Each shard rejects payments to it from the moment that it has committed the closure. Those that were saved before are credited, and swept. |
| `closed` | Every shard rejects it, its holds have ended, and `sweep_to` has been credited with `swept`. Its balance is 0 for ever. |

The rejection is `account_closed`. It applies to transfers, mints, holds, captures, refunds and any leg of a split, and is final like any
other. A resend of an earlier transfer still returns its first result. The holds that a closing account has made can be captured or voided.

A closure takes 2 to 4 blocks, plus those that its last sweep waits for window: one if the pair has no
base window, and possibly more under congestion. It continues by itself through any failover. The request waits up to 10 s for `closed`, or with
`?wait=closing` only until the account's shard has committed it. It is safe to resend. A response with `closing` says what is awaited:

| Field | The closure waits for |
|---|---|
| `pending_shards` | These shards to confirm it, and their earlier payments to be credited. It needs every shard. |
| `held` above 0 | The account's holds to end. The request does not wait for that. |
| `balance` above `held` | The next sweep |
| `blocked_by`: `account_frozen` | You: the account was frozen meanwhile. Unfreeze it. No repetition of the request overrides that freeze, so neither does a resend. |
| `blocked_by`: `sweep_target_closed` | You: `sweep_to` began to close meanwhile, as when two accounts sweep to each other. Repeat the request with another, and with an admin token if the account is frozen. `swept` then starts again at 0. |

A sweep is a transfer of the available balance, under an id that the shard chooses, and is on both statements. It happens at the next block,
and again whenever more money arrives. It pays no fee: under congestion, sweeps go first and take up to half of the pair's window.
Full disks refuse a new closure, but one that has begun is swept from the disk reserve. A full destination grants each source window for one sweep per block.
An admin's request sweeps an account that is frozen already, but only to the target that it names, and only during that freeze.

| Status | Cause. Nothing has changed. |
|---|---|
| 400 | An account is a system account, or `sweep_to` is the account itself. |
| 403 | The token may not debit the account, or the account is frozen or has a spending limit, and the token is not an admin's. |
| 404 | The account or `sweep_to` does not exist. |
| 409 | `sweep_to` is closing or closed, as far as the account's shard has committed. Or the closure has another target, which can change only while `sweep_target_closed` applies. Or `?freeze_version=` is not the account's. |
| 503 | Also: the shard is closing 65,536 accounts already. |

A closed account keeps its statement and its external id. Creating that id again returns the same account, with `"status": "closed"`,
so give a returning customer a new one.
