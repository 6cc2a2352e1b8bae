# Holds

A wallet backend built checkouts from two transfers through an escrow account, and one order was both captured and voided. Only the
payer's shard can make the two exclusive. The constraints: a plain transfer loses under 3% and grows by no byte, a hold runs at half its rate,
and every call stays safe to resend after its records are archived.

## Where an ended hold is remembered

| Option | Verdict |
|---|---|
| A table of all holds | Grows for ever, in memory and in snapshots |
| Only the ending is in the id index, and the open table settles the id until then | One record per id, as before. But each plain transfer must probe the table, and a partial capture loses the held amount, so a resent creation cannot be compared |
| The creation under a derived id | A transfer with the id and the fields of a capture would replay it |
| New kinds for a captured debit | Every reader of `Local` and `Debit` changes: receipts, reconciliation, sequences in blocks, refunds |
| **Creation, ending and payment all under the hold's id** | Chosen |

The index already returned every payment of an id, for recoveries. A capture is `Hold(Captured)` followed by an ordinary payment, so nothing
downstream knows about holds. The ending repeats the payee and the held amount. That looked redundant, but it lets the leader skip the history
for an open hold: the disk search is dropped when the request arrives, and if the hold ends before the decision, the ending alone answers. So a capture
works while the archive that has its creation is down.

The cost: one payment no longer proves that the search may stop, since the ending can be in the block before it. A shard that has ever had
a hold searches like a recovered one. A lookup then fails if a segment that may have the id is unreadable. Resends of transfers are still answered.

## Balances are stored net of holds

The obvious layout keeps `balance` and subtracts `held` in each debit, which is a second lookup in the leader and in every replica. Storing what
is available leaves both loops as they were, and reads add `held`. A hold's record is then one posting on that number.

## The expiry is not in the history

A `sequence` on a record without a pair makes its whole block fall back to the plain encoding, and a lifetime in `fee` widens that column
for the block's transfers and would be summed by exports. The log entry carries the lifetime in `fee`, and applying it writes zero. An ended hold
therefore has no `expires_at_ms`, and a resend may change the lifetime, as it may change `max_fee`.

## Time

Entry times never decrease, so no clock can revive a hold. But after one leader's clock jumps a year ahead, the shard's time stands still for a
year, and no later hold would expire. Heights alone are no better: they stop while a shard is down, and a handover can seal early. So a hold expires
by time, or by height only while the leader's clock is behind the log.

Each seal scans the open holds. An ordered index would cost every hold an insertion and a removal, although most never expire, and buckets with
lazy deletion keep captured holds in memory for their whole lifetime. A request also expires its own hold if that is due, which makes the deadline exact.

The checker first required a due hold to end in the same block, and 9 of 100 seeds with holds failed. A seal reads the applied table, and misses a hold
whose entry is still in flight. The bound is two blocks.

## Results

- The first version added `Held` and `Voided` to `TransferResult`. The Rust guide matches that type exhaustively, so every program that followed it
  would have stopped compiling. They are now a `HoldResult`, which travels as a local credit.
- `rejected` is final, so a capture from a frozen payer is `retry_later`: it succeeds after the unfreeze. For the same reason a capture or a void of an
  unused id cancels the id, or a delayed creation could make it succeed later.
- A resent creation of an ended hold is `held` with its `state`. Returning the state as the status was the alternative, but then a resend would differ from the
  first answer, unlike any other call.
- After a recovery, a capture can be restored from the payee's receipt while its hold is lost. A recovered shard therefore answers a capture with the payment
  of its id, rather than with `id_conflict`, which would tell the caller to charge again.

## Speed

The machine had a load of 80 to 250 on 32 cores throughout, so times vary twofold, and only runs next to each other compare.

Plain transfers, in instructions under cachegrind, for 12 million offered by `hot_leader`:

| Commit | Whole run | Building entries | Applying them |
|---|---|---|---|
| 4a7875b, before the wallet operations | 24.83 billion | 4.23 | 2.19 |
| 3bc9347, postings defined once | 24.88 | 4.33 | 2.21 |
| fb8b1cd, with refunds and splits | 25.02 | 4.11 | 2.22 |
| 77d611b, with holds | 25.17 | 4.18 | 2.27 |

The ledger's digest, which covers every entry's bytes, is the same for the first two and for the last two.

`hot_leader 50000 2000 holds`, in ns per hold or capture, with 50,000 open holds. Plain transfers took 39 to 51 to apply and 85 to 124 to build:

| Change | Apply | Build |
|---|---|---|
| `IndexMap` | 147 to 247 | 154 to 200 |
| `HashMap`, with preloads and sorted output. It saves the second probe of `swap_remove`, but its holds are scattered | 244 to 286 | 165 to 227 |
| `IndexMap`, preloading the holds that end and those that move | 150 to 183 | 139 to 158 |
| The same, with the record passed by reference: copying it waited for the stores before it | 137 to 170 | 177 to 191 |
| `DenseMap`, the same layout with prefetches, next to 168 to 259 and 195 to 305 for the row before | 116 to 172 | 149 to 230 |

I had taken the leader's numbers for the whole story. On real nodes, with a million open holds of random payers on one shard, a hold ran at a fifth
to two fifths of a transfer's rate. The profile had a third of all samples in applying holds: a hold and its payer's total were two cache misses each,
in sequence, on every replica. Loading them in a tight loop overlaps few misses, because each probe branches on what it loads. Hence `DenseMap`.

Three nodes, a million transfers against a million holds and then their captures (`time_calls`, medians of three, in seconds):

| Shards | Table | Transfers | Holds and captures | Rate per operation |
|---|---|---|---|---|
| 1 | `IndexMap` | 1.5, 1.2, 1.3, 2.1 | 7.5, 6.2, 11.4, 11.7 | 23% to 40% |
| 1 | `DenseMap` | 2.3, 1.3 | 3.9, 3.9 | 118%, 67% |
| 64 | `IndexMap` | 2.0, 1.9, 1.3 | 6.1, 5.2, 3.5 | 66% to 74% |
| 64 | `DenseMap` | 0.9, 1.2 | 1.8, 1.9 | 98%, 126% |

Through HTTP, in batches of 1,000 on 16 shards (`http_load --holds`), three alternating pairs gave 96%, 49% and 144% of the transfers' rate. The nodes'
CPU time per operation, which the load disturbs less, was 1.1 to 1.6 times a transfer's. The hot leader's own steps still take 1.9 to 2.2 times
a transfer's, so a shard that is limited by them alone is at the edge of the target.

Not measured: copying a full table for a snapshot (about 110 MB, on the shard's thread), and the scan at each seal.

## Sharing the limit

The shard's limit was applied in order of arrival, so eight accounts could block every other payer for 30 days. Admitting a payer only while it has fewer
holds than are free is not enough: each further account takes half of the rest, so 25 accounts do it. That rule stays, since it leaves room for
mid-sized payers. In addition, a payer's first 16 holds may use a reserve, which is sized for all 65,536 accounts that limited tokens can name. It doubles
the worst-case memory of holds. A token without that limit can still exhaust it, but can also spend every account's money.

The limit on closures needs no such rule: a limited token names at most 16,384 of the 65,536 accounts that may be closing.

## Details as of `6731f75a`

### Create a hold

```
POST /v1/holds
{"holds": [{"id": "019b7c1e-5b10-7a44-8c21-0e6f3d9a1b52", "from": 1, "to": 2, "amount": "5000", "expires_in_ms": 900000}]}

{"results": [{"id": "019b7c1e-5b10-7a44-8c21-0e6f3d9a1b52", "status": "held", "state": "held", "expires_at_ms": 1799346578123, "replayed": false}]}
```

All five fields are required, and `reference` and `code` are optional. `expires_in_ms` is from 1 to 2,592,000,000 (30 days), and counts from the attempt that is saved. A hold is rejected
for a transfer's reasons, such as `insufficient_funds` or an unknown payee. It pays no fee, and congestion does not affect it.

A resend with the same `to`, `amount`, `reference` and `code` is `held` with `"replayed": true`, even after the hold has ended. It reserves nothing and does not
extend the hold: `state` says whether that is still `held`, or `captured`, `voided` or `expired`. Only an open hold has `expires_at_ms`.

An account can have 131,072 open holds, and no more than are left of its shard's 1,048,576. Its first 16 may also use a reserve of another 1,048,576, which all
tokens that are limited to accounts cannot exhaust together. Beyond that, a new hold gets `retry_later` with `too_many_holds`.

### End a hold

| Request | Result |
|---|---|
| `POST /v1/accounts/{id}/holds/{uuid}/capture?wait=` `{"amount": "4200", "max_fee": "5"}` | The payment's: `saved` or `credited` |
| `POST /v1/accounts/{id}/holds/{uuid}/void` | `voided` |
| `POST /v1/holds/capture?wait=` `{"captures": [{"id": "<uuid>", "from": 1, "amount": "4200", "max_fee": "5"}]}` | `{"results": [...]}` |
| `POST /v1/holds/void` `{"voids": [{"id": "<uuid>", "from": 1}]}` | `{"results": [...]}` |

`{id}` is the payer. A capture pays `amount` to the hold's payee, and releases the rest. Without `amount`, or without a body, it pays the whole
hold; `null` is a 400. The payment is an ordinary transfer with the hold's id. Its fee comes from the available balance or the released rest.
With `"legs": [{"to": 2, "amount": "3700"}, {"to": 7, "amount": "500"}]` it pays those payees instead, all or none, as a split does.
The payment has the hold's `reference` and `code`, unless the capture gives its own.
A resend of the void, or of the same capture, returns the same outcome with `"replayed": true`.

None of these results changes an open hold, and none is recorded as an event except the first `unknown_hold`:

| `status` | `reason` | Cause |
|---|---|---|
| `rejected` | `unknown_hold` | The payer has no hold with this id, or it was rejected. An unused id becomes `cancelled`, so a delayed creation cannot land. |
| | `id_conflict` | The id is a transfer's. A shard that was recovered or restored may have lost the hold and kept its payment, so it answers as for a captured hold. |
| | `hold_captured` | The hold was captured. For a capture, with other fields. |
| | `hold_voided`, `hold_expired` | The hold has ended without a payment. |
| | `amount_exceeds_hold`, `invalid_amount` | `amount` is above the hold's, or is 0. |
| | `account_closed` | The payee is closing or closed. Void the hold, or it stays until it expires. |
| `retry_later` | `fee_too_low`, `congested`, `destination_unavailable`, `disk_full` | As for a transfer. The hold can expire meanwhile. |
| | `account_frozen` | The payer is frozen. Its holds can still be voided, and expire. |

A hold expires when the time of its shard's log reaches `expires_at_ms`. No capture succeeds from then on, and the funds are available within two blocks;
a block expires at most 131,072, and none while the shard reconciles after a recovery. That time is the leader's clock, and never goes back. A clock that jumps ahead expires holds early. While the log's
time then stands still, new holds expire after their lifetime in blocks.

### Read a hold

`GET /v1/accounts/{id}/holds/{uuid}` is a 404 unless the hold was created. `{id}` is the payer, but a token that is limited to the payee may read it too.
`GET /v1/accounts/{id}/holds?cursor=&limit=` has the payer's open `holds` by ascending id, up to 1,000, and `next_cursor`, which is null on the last page.

```json
{"id": "...", "from": 1, "to": 2, "amount": "5000", "state": "captured", "captured_amount": "4200",
 "capture": {"id": "...", "status": "credited", "fee": "0", "sequence": 17, "replayed": false}}
```

`state` is `held` (with `expires_at_ms`), `captured` (with `captured_amount` and the payment's result), `voided` or `expired`.

A payer's holds and transfers share one id space, and a transfer with a hold's id is always an `id_conflict`. The routes that take a transfer's id describe the
hold's payment:

| The hold is | Look up | Cancel |
|---|---|---|
| `held` | `unknown` with `hold_open`; its trace is a 404 | Voids it: `rejected` with `hold_voided` |
| `captured` | `saved` or `credited` | The same |
| `voided`, `expired` | `rejected` with `hold_voided` or `hold_expired` | The same |
