# Details beside the records

## Problem

References, refunds and splits each need a few more fields, on few transfers. A `Record` is 64 bytes and a `Receipt` 40, both are
`Copy`, and every hot loop and stored column depends on that. A plain transfer may grow by no byte and lose under 3% of its speed.
Replicas write their segments independently, and must get the same bytes even if one wrote its copy before an upgrade.

## Options

| Option | Why not |
|---|---|
| More columns | A constant column still has a header, so old and new replicas would write different segments |
| Extra records that follow a payment and hold its text | A reference takes two, which could straddle blocks, pages and deliveries, and would use sequences, window and quota |
| A `ReceiptKind` column | No receipt needs a kind: a refund and a leg are credited like any other |
| A sparse list of `(index, Details)` beside each batch | Chosen |

A block or an entry has the list only if it is not empty, so the presence of details is its own version. Queues of receipts keep theirs
by sequence, which needs no index arithmetic when a prefix is acknowledged or credited. The destination logs a receipt's details
together with the receipt, and takes them out again when it credits that sequence, from the entry or from the backlog.

## Decisions

- **Details are no part of a pair's checksum or of a recovery's comparison.** A rolled-back shard that pays a resend with another
  reference must still count as holding that receipt. If details were compared, the recovery would pay it twice.
- **A resend with another reference is `id_conflict`.** Ignoring the reference is kinder to a client that lost it, but two orders of
  equal amount that share an id by mistake would then both look paid. The cost is that `bursa resend` had to learn the new columns.
- **A reference may hold any character.** Refusing control characters would have made terminals safe by construction, but not
  spreadsheets or pages, so every output has to escape anyway. `Reference` has no `Display` for that reason.
- **`Event` holds its details inline,** and grows from 88 to 184 bytes in memory. A pointer would have kept pages small, but `Event`
  would no longer be `Copy`, and a page's heap would escape the memory budget. A node now has room for half as many full pages at once.

## Cost to plain transfers

`hot_leader`, 12 million transfers, before and after the ledger's change, alternately, at a load average of about 90:

| ns per transfer | Before | After |
|---|---|---|
| Leader's build | 54.9, 51.5, 62.1 | 111.7, 52.0, 59.4 |
| Leader's apply | 28.1, 27.4, 30.3 | 44.4, 26.0, 32.1 |
| Payees' apply | 19.3, 19.0, 19.6 | 27.6, 18.8, 19.7 |

In the first run after the change every step was slower, also those that had not changed. Since the times cannot resolve 3%,
Cachegrind counted the instructions of the whole example: 24.88 billion before and 25.02 after, 0.6% more.

Entries and segments of plain transfers have no further byte. A delivery and a list of events have one more, for the empty list. The
rows of a list of under 32 events have three more each, and a snapshot has two more per pair of shards.
