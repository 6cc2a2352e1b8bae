# Splits

## Problem

One payer pays up to 16 payees, all or none. A saved receipt is always credited, so only the save has to be atomic, and it is on one
shard. No second phase is needed. What remains is how legs are recorded, and how they get the windows of several pairs at once.

## Records

| Option | Why not |
|---|---|
| One record with a list of legs | Statements, receipts, sequences and the account index all assume one payee per record |
| An id of its own per leg, derived from the split's | Payees could not quote the split's id for a refund, and a derived id can collide with a client's |
| One ordinary record per leg, under one id | Chosen. Lookups already returned every payment of an id, for recoveries |

Legs can straddle segments, so finding one no longer excuses a segment that could not be read.

## Windows

| Option | Why not |
|---|---|
| Each leg enters its pair's auction, and winners hold their window | Splits that each hold a part block one another and plain transfers |
| Refuse unless every window has room now | Under congestion the auction takes each grant, so no split would ever pass |
| Wait outside the queues, and take all windows in one entry | Chosen |

A split is served before a seal's auctions, and pays each pair's last clearing fee, up to `fee_ceiling` in total. That fee is a block old, so it also leaves room for every
transfer with a [higher bid](bugs/VC3-zero-bid-splits-displace-higher-bids.md). At equal prices splits would still starve transfers, so they leave them half of the window. A window too
small for both goes to a split in every other block. In the ledger's test of a quota of 20, offered 60 transfers and 60 legs per block, both
kinds keep being saved.

A split whose legs to one shard exceed what that pair is ever granted cannot pass. That takes a quota of about 16 or less, or lasting congestion with
many sources.

## Recovery

A recovery restores what destinations have credited, which can be some legs of a split. Treating a resend as a replay would lose the
others for good, and treating it as new would pay some twice. So a resend pays exactly the missing legs, and is never rejected, since it
has moved money. It does so only on a shard that has been recovered: anywhere else a missing leg would be a fault of the lookup, and
the answer is `unknown`.

Every other attempt that waits has no record, so after a wait only the recent events are searched again. Such a resend has records, and if they were
older than that, it forgot them and paid every leg. That takes a partial restore, a new segment and a wait at once, so only
[a rare seed](rare-seeds.md) reaches it. A waiting split now keeps its paid legs.

## Measurements

As in [refunds](refunds.md), two runs:

| | 1 | Many |
|---|---|---|
| Plain | 17 ms | 200,000 in 0.41 and 0.51 s |
| 2 legs | 21 ms | 200,000 in 0.97 and 1.6 s |
| 16 legs | 24 ms | 20,000 in 0.45 and 0.93 s |

The simulator finds the planted partial split in 72 of 200 seeds, and refunds that are not summed in 52.
Random resends completed only 2 splits after a recovery in 12,000 seeds. The load now resends its latest splits then, which
completes 26 in 4,000.

## Light payers and long lists

One payer could fill the 4,096 legs that wait for a congested destination. Giving each payer at most half of the free room would have halved the
throughput of a payer that is alone. So a payer with fewer than 64 waiting legs may use another 4,096, and it takes 64 further payers to block one.

A client divided its batch length by the longest split's leg count, so one split cut a request into 16 batches, each sent at the first result of the previous one.
Batches are now filled by their own record counts, and an empty response also releases the next. Transfers behind 16,000 congested ones were saved after
49 ms in one run, against 5.5 to 7.0 s.
