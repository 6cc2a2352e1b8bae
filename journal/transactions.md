# Transactions

## Problem

A wallet pays from several accounts of one customer at once: bonus plus cash, an exchange, a credit line. [Splits](splits.md) had one payer, and a capture had one payee.

All payers are on one shard, so the save is still one log entry and needs no second phase. A split is a transaction with one payer, and a capture with legs is one
that first ends its hold. Each payment goes through the builder's one rule for a debit, inside a savepoint, which is how a later posting sees an earlier one and how a failure undoes all.

## The scope of the id

Ids are scoped to a payer, and which sources pay is known only when the transaction is decided.

| Option | Why not |
|---|---|
| The id is used up at every source | A source that pays nothing needs a record, and a cancel must reach all of them |
| A marker record at the first payer | Every reader of records must skip it, and a recovery cannot restore it from a receipt |
| Each record names the first payer, and the id indexes list it under that account too | Chosen |

A later payer's record also stays under its own payer, so that it can be refunded.

## Resends and recoveries

No digest of the request is stored, because a receipt would have to carry it. A resend is a replay if the stored payments are one way to pay it. So one that differs only in
sources that paid nothing is a replay too.

A record has `is_partial` if a later source pays the rest of its posting. The records alone then show whether a transaction is complete, so a lookup can say `incomplete`
without the request. The payments of one posting share a pair of shards, so a recovery loses only its last ones.

## Fees

Postings may be in several assets, but a transaction has one `max_fee`. It is in the asset of the first cross-shard payment, and the cross-shard payers of that asset share it.
The payments to each destination are counted again at every attempt, since the balances decide how many there are.

## Memos of holds

A capture inherits its hold's reference and code. A recovery can restore the payment without the hold, and a resent bare capture must then still match. Guessing that from the
details alone let a plain transfer with the same id match too, so such a payment has `is_capture`.

## Statements

`code=` and `reference=` scan the statement, since an index would cost every transfer. The first version returned each scanned page that had a match, and callers took the
short pages for the end. A search now fills its page, and stops at a million lines with `has_more`. In a CSV statement `code` is the last column, because spreadsheets address the others by position.

## Cost

See [performance](past-measurements.md#performance-references-refunds-splits-and-transactions). A plain transfer has no details and takes none of these paths. Every payment of a transaction has details,
which are rows of 120 bytes beside the bit-packed columns, and which are encoded in the entry, the receipt and both histories. No single function takes over 6% of the
instructions. Storing the position of a leg in a column would remove the largest part.

## Details as of `6731f75a`

### Transactions

```
POST /v1/transactions?wait=credited
{"transactions": [{"id": "<uuid>", "reference": "order 1042", "postings": [
  {"sources": [{"account": 41, "max": "500"}, {"account": 105}], "to": 2, "amount": "950"},
  {"from": 105, "to": 7, "amount": "50"}]}]}
```

**All of up to 16 postings are saved, in order, or none is.** A transaction takes `max_fee`, `reference` and `code`, and has one result, like a transfer.

- **Payers** are the accounts of one group, and house accounts of its shard. Any other set is `payers_not_colocated`. Accounts without an external id count as house accounts.
  Payees may be anywhere. The token must be allowed to debit every payer, also one that ends up paying nothing.
- **Each posting** has one asset. It may spend what an earlier one has paid to its payer.
- **`sources`** replaces `from`. Each account pays what it has available, up to its `max`, before the next one is drawn on. One that is frozen or over its limit rejects the transaction if it would pay.
- **The id is scoped to the first payer of the first posting.** Look the transaction up, trace and cancel it as that account's transfer, and never change that account in a resend.

| Part | For a transaction |
|---|---|
| `rejected` | Some posting has that reason. Nothing is paid. |
| `retry_later` | Some destination is unavailable, has no room for all of its postings, or costs too much. Nothing is paid. |
| `saved`, `credited` | Every posting is debited; every one is credited. Between the two, one payee may have its money before another. |
| `max_fee`, `fee`, `current_fee` | Totals, in the asset of the first cross-shard posting. Each payment to a congested shard costs its current fee, up to the fee ceiling in total. The payers of the cross-shard postings in that asset pay it. |
| `sequence` | That of the first payment to another shard |
| A resend | Is `id_conflict` unless what was paid is a way to pay it. That of a rejected one may get the first rejection instead. |
| Statements and events | One line for each source that pays, with the transaction's `id`, its posting's `leg_index` from 0, and `leg_count`. It has `first_payer` if that is not `from`, and `is_partial` if a later source pays the rest. A rejection is one event, with the first payer and payee and the total in that payee's asset. |
| Trace | Has `legs`, a trace for each line, and needs a token that may read all their payers. Its own `to` is the first payee, `amount` is the total in its asset, and `stage` is that of the line furthest from its credit. |

A transaction waits for all its destinations without holding room at any. So it stays `congested`, whatever it bids, while it has more payments to one shard than
its own shard is granted there per block: about `receipt_quota` divided by the number of flooding sources.
After a recovery, it can be `incomplete` until it is resent. If the payee of a missing posting is closed or was lost, resend it under the same id with another payee there.
