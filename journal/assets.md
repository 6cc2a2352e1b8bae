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

## How a source knows that a payee exists

For the first asset it compares the payee's index with the destination's account count. One index space for all assets would keep that,
but a mistyped asset would then name an existing index with no account. So each later asset has its own index space, and the destination
lists its ranges in its feedback. The source keeps them in memory only, and a new leader waits for the next feedback. Asking per payee would add a round trip.

After a recovery an asset's indexes jump, as the first asset's do. A lost account that a receipt names is created again.

## One auction

A destination has one quota, so all assets bid for it. A price is a fee of the first asset. Another asset's bid is converted by the
ratio of the ceilings, rounded down, and its fee back, rounded up, so no fee exceeds its bid. Separate quotas would be unused capacity, and
exchange rates would need an operator.

## Assets are permanent map changes

Shards can have accounts of an asset that a recovered map lacks, so maps merge their assets like revocations. For the same reason nothing
about an asset can change: stored amounts have no unit but its decimals.
