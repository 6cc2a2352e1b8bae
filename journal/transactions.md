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
short pages for the end. A search now fills its page, and stops at a million lines with `has_more`. The CSV statement keeps its columns, because spreadsheets address them by position.

## Cost

See [performance](../docs/performance.md#references-refunds-splits-and-transactions). A plain transfer has no details and takes none of these paths. Every payment of a transaction has details,
which are rows of 120 bytes beside the bit-packed columns, and which are encoded in the entry, the receipt and both histories. No single function takes over 6% of the
instructions. Storing the position of a leg in a column would remove the largest part.
