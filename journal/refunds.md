# The limit of a refund

## Problem

The refunds of a transfer must never total more than it, at any age, with no state that grows with age and no disk read on a shard's
thread. The payee's shard decides the refund, but only the payer's shard has the original in its id index.

## Finding the original

| Option | Why not |
|---|---|
| Index credits by id | Doubles the index work of every cross-shard transfer, and old segments lack it |
| Search the payee's statement | Costs a merchant's whole history for a random id |
| The client or the gateway supplies the amount | A client of the binary protocol could claim any, and the simulator runs no gateway |
| Let the payer's shard enforce the limit, and bounce the excess | A refusal would move money, and a bounce needs window on a pair that may be congested |
| Ask the payer's leader | Chosen |

The question is a pair message that takes no window, so two congested shards cannot wait for each other. The answer follows an entry's
commit, like every read. Otherwise a deposed leader could deny an original whose `saved` a client has seen, and that rejection is final.

## Summing the earlier refunds

| Option | Why not |
|---|---|
| A replicated map of totals | Grows for ever |
| A record of its own under the original's id, with the running total | A second event per refund, whose `from` is on another shard, and which answers resends of a local original |
| A second index key for the refund's record | Chosen |

For the indexes that key is a late id, which they already handle. The leader reads the sum in a job, then adds its own decisions to
it. It forgets the sum only at a seal, when nothing is in flight, and ignores a read that began before it last forgot.

The id prefetch was the obvious place for the read, but there a request waits as a whole. One refund to a dead shard would have
held back its batch. So refunds wait one by one, and a read reports what the disk has before it turns to the archive.

The limit is checked with the funds, at the save, since a refund can still wait for window and lose the auction.

## Wrong guesses

- A refund was first to be allowed once its original is saved. A merchant without other funds would then be rejected for good by a race with
  the credit. It now waits for the credit.
- Any record but a rejection excused the segments that a lookup could not read. Once holds existed, a hold's first record thereby hid
  its payment, and the refund was rejected for good. Reading the two features together found that; 12,000 seeds had not.
- The first test of an archive outage waited for `unknown`. The simulator's client gives up after 1.5 s, and a refund waits 3 s.

## Measurements

`time_details`, release build, three nodes and 64 shards on one 32-core machine at a load average of 100 to 190. Medians of 101 and 5
calls, until credited. The second run was under `perf`.

| | 1 | 200,000 | 200,000, second run |
|---|---|---|---|
| Plain | 17 ms | 0.41 s | 0.51 s |
| With a reference of 64 bytes | 18 ms | 0.72 s | 1.4 s |
| Refund, each of another original | 32 ms | 1.7 s | 2.9 s |

A first refund takes two more commits than a transfer. The profile of the whole run is flat: no function has over 5%.

The read costs what the original's refunds are. Three single refunds over HTTP, before equal keys were merged per run of records:

| Earlier refunds of the original | ms |
|---|---|
| 0 | 73, 51, 58 |
| 1,000 | 33, 54, 46 |
| 10,000 | 70, 29, 60 |
| 100,000 | 101, 100, 70 |
| 300,000 | 531, 643, 285 |

Nothing limits their number. A running total in the record would make the read constant only if the index could name the newest alone.

## Memory of the sum

The read first kept one event for each pair of a row and an earlier refund, because the index key lacks the payee. It now lists each key once,
gives all payees of a key one job, and adds up each block as it is visited. Several indexes can name one block, so the first visit is for all keys
and later ones are skipped. Merging the events per block was rejected: a client that interleaves 256 originals defeats it. A seal no longer repeats a sum that is still running.

Peak RSS of the leader around one batch, one run each. The earlier figures are the bug report's, and the later ones are of the dev profile on a loaded machine.

| Earlier refunds | Rows | Before | After |
|---|---|---|---|
| 16,000 | 256 | 1.6 to 1.8 GiB | 73 to 96 MiB |
| 64,000 | 256 | Aborted at 4 GiB | 85 to 108 MiB |
| 1,000 | 16,000 | 675 MiB | 73 to 146 MiB |
| 1,000,000 | 1 | 293 to 912 MiB | 313 to 330 MiB |

The time of a sum still grows with the original's refunds.

## Details as of `6731f75a`

### Refunds

```json
{"id": "<a new uuid>", "from": 2, "to": 1, "amount": "500", "refund_of": "019b7c1e-4a52-7c3e-9f10-5d2a8b6c4e71"}
```

A refund is a transfer from the payee of an original back to its payer. Ids are scoped to the payer, so the original is the
transfer `refund_of` of account `to`. The refund has an id of its own, and the results, fees, lookup and cancel of any transfer.

- Refunds may be partial and repeated. **They never total more than the original's `amount`,** however many are sent at once and
  however old it is. One that would is rejected whole, with `refund_exceeds_original`. Fees count on neither side.
- The original is any payment from `to` to `from`: a transfer, the captured amount of a hold, or what `to` has paid `from` in a split or a transaction.
- If there is no such payment when the refund arrives, the refund is rejected with `unknown_original`, which is final for the
  refund's id. So send it once the original is `saved`. A refund that is rejected or refused uses up nothing.
- A refund of a `saved` original waits for that credit, and the payee funds it from its balance like any transfer.
- Both statements, the events and the trace have `refund_of`. A transfer back without `refund_of` is not counted.

A refund waits for about 3 s, or 6 blocks if that is longer, and other transfers of its batch do not wait with it:

| What it waits for | Result after that |
|---|---|
| The payer's shard, which may need the archive to find the original | `retry_later` with `destination_unavailable` |
| Its own shard's history or archive, for the earlier refunds or a local original | `unknown` with `timeout` |
| The original's credit | `retry_later` with `congested` |

Beyond 32,768 waiting refunds from one shard to another, or 131,072 from one shard, a refund gets `congested` at once.
