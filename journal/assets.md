# Assets

The constraints: existing ids, cursors and answers stay, a plain transfer loses under 3%, and a payer's shard must refuse a mixed transfer
without asking the payee's.

## The asset is in the account id

| Option | Verdict |
|---|---|
| A field of the account | The source does not know the payee's account, so a mismatch would need a receipt that can be refused |
| A field of the transfer, and one balance per asset in each account | Every record and receipt grows, and freezes, closures and statements get a second dimension |
| The top bits of the id | JavaScript would round the ids |
| **Ids from 2^52, with 2^44 per asset** | Chosen. One comparison tells that both accounts are of the first asset. |

Smaller ids were not free: those after a recovery reach 2^50. So ids of later assets have 16 digits, which a spreadsheet rounds.

## A rounded id names no account

With consecutive ids, a payroll file that had been through a spreadsheet paid other accounts. The first guard refused a file in which more ids ended with 0
than chance explained. It passed a file with a few rounded ids, and refused a correct file of one or two rows.

| Option | Verdict |
|---|---|
| Later assets below 10^15 | A recovery of 0.3.0 with a wrong clock can have put first-asset ids anywhere below 2^50, and they would change their asset |
| Refuse every id that ends with 0 | Exact, but up to a fifth of the correct ids do, so every run would pass `--trust-columns` |
| Never assign an id that ends with 0 | With 10 shards, every id of shard 0 does |
| **Assign every tenth value of `id / shard_count`, offset by 3 on the shards that end with 0** | Chosen |

An id then either does not end with 0, or is over 10 away from every other account. A test checks both directions of rounding for every shard of every shard count.
The rule also protects transfers and payrolls over HTTP, which no check of a file sees. It costs nine tenths of the id space: a later asset has 429 million accounts, not 4.3 billion.

The first asset keeps consecutive ids. A recovery now ignores a clock past 2053, so its ids have 15 digits. Payroll refuses each first-asset id of 16 digits that ends with 0,
since 0.3.0 can have stored such ids.

The stride has a second cost, which a test on real nodes found. Two restores of one backup know nothing of each other, so only the clock separates their ids. It advances
a later asset by 400 accounts per second, against 4,000 before and a million for the first asset. A one-shard cluster that created 48,000 accounts after a restore, and was
restored again seconds later, issued some of their ids again. A restore now [reserves its ids](recovered-ids.md#two-restores-of-one-backup). The whole id space over the clock's 28 years would give only 2,000 per second, and issuing
no id ahead of the clock would slow every import after a recovery to that rate.

## How a source knows that a payee exists

For the first asset it compares the payee's index with the destination's account count. One index space for all assets would keep that,
but a mistyped asset would then name an existing index with no account. So each later asset has its own index space, and the destination
lists its ranges in its feedback. A new leader waits for the next feedback. The source [commits them](recovered-ids.md) only for a recovery. Asking per payee would add a round trip.

After a recovery an asset's indexes jump, as the first asset's do. A lost account that a receipt names is created again.

## One auction

A destination has one quota, so all assets bid for it. A price is a fee of the first asset. Another asset's bid is converted by the
ratio of the ceilings, rounded down, and its fee back, rounded up, so no fee exceeds its bid. Separate quotas would be unused capacity, and
exchange rates would need an operator.

## Assets are permanent map changes

Shards can have accounts of an asset that a recovered map lacks, so maps merge their assets like revocations. For the same reason nothing
about an asset can change: stored amounts have no unit but its decimals.

## A refused bulk creation

One request creates accounts on many shards, so a key with another asset, or a full group, was refused after the other shards had created theirs. A 4xx must change nothing.
The client now asks every shard to check its part first, unless the cluster has one asset and the request no group. If a concurrent request takes a key between the two rounds,
the answer is 503, and the resend is refused by the check. Answering 503 without the check was rejected: clients resend it, so they would still see a 409 after a change.
