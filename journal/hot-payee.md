# The neighbors of a hot payee

## Problem

In `hot-payee.toml`, every source is above its fair share because of one merchant, so every transfer to that merchant's shard has to bid.
On real nodes, 17% of the payments to its other accounts were on time, and those were the local ones and the ones before the flood.
Likewise, in `one-flooder.toml` no light payer of the flooder's own shard was credited.

## Options

| Option | Verdict |
|---|---|
| The destination names its heaviest payees in its feedback | Not built. It sees only admitted receipts, so it misses a payee whose transfers are refused. It learns a round trip late, needs a new field, and cannot help light payers |
| The first few transfers per payee and block are free | Not built. An even flood would consist of nothing else |
| A count-min sketch per pair | Not built. It needs about 64 KB for a few hundred hot accounts, also on a pair that waits for one receipt |
| **The source counts its own offers, and exempts those far below the median offer** | No change of any message or format. One mechanism for payees and payers. A new leader relearns from its first offers |

The counts are a Misra-Gries summary of at most 4,096 accounts, which exists only while a pair is contended. There are three thresholds:
by payee, by payer, and by the greater of both. The third serves the neighbors when a hot payee and a payroll flood at once, since each of the first two then
takes one of the floods for light.

## What failed

- **Exempting every light payer** failed nine fee tests, in which another payer of the one flooded payee expects to bid. They are right: that
  payee's customers are the flood. So a payee with most of the offers is never exempt. With several hot payees, light payers are.
- **A plain token bucket** let a flood that moves take the neighbors' exemptions. A new payee's count starts at 1, and the threshold after 15 blocks was
  above the whole bucket: 64 of 1,200 neighbors were refused. Now an offer with count n needs n tokens in the bucket, and takes one. None is refused.
- **A gap of 8 between light and median** was a guess, made to keep random dips of an even flood from being exempt. A gap of 4 also exempted none of an even
  flood over 3 to 100,000 payees, and learns twice as fast:

| Neighbors on time and free, in the simulator | Gap 8 | Gap 4, with the graded bucket |
|---|---|---|
| One hot payee | 99.9% | 100.0% |
| 10 hot payees | 99.5% | 99.7% |
| 50 hot payees | 96.4% | 98.9% |
| A quota of 50 for 15 sources (credited free) | 98.8% | 99.6% |

- **A flood that moves less often was expected to gain less in proportion.** It does not: the threshold grows with the count of the previous payee.

## Results

Three real nodes on a busy machine, dev builds, alternated with `ad76348`. No run had a violation. Fees are means over the flood's cross-shard credits.

| `hot-payee.toml` | Before | After |
|---|---|---|
| `neighbors` on time | 17.1%, 17.2%, 16.5% | 99.95%, 99.97%, 99.98%, all free |
| The flood's credits | 142,344, 142,934, 141,726 | 116,396, 118,046, 116,509 |
| Its mean fee | 68.7, 68.6, 69.4 | 74.1, 71.2, 71.6 |

The flood gives up the window that the neighbors take, so its price rises a little. In the simulator the quota is 100.0% used.
docs/backpressure.md has the variants. With 500 hot payees a source sees each 1.3 times per block, and nothing is exempt.

What a flood of 4 Q gains by dodging, from one source with a window of 200 (`tests/ledger/neighbors.rs`):

| Flood | Share of the window that it gets free |
|---|---|
| Spread evenly over 3 to 100,000 payees | 0 |
| Moves to a new payee every 1, 2, 5, 15 blocks | 16%, 16%, 11%, 3% |
| Spread, behind a decoy of 8 Q that bids nothing | 50%, the bound. It cannot be told from real neighbors, and competes with them |

## Cost

`hot_leader`, instructions per offered transfer for all 64 shards, counted with cachegrind in the dev profile:

| Mode | Before | After |
|---|---|---|
| Default: no pair is contended | 3,376 | 3,378 |
| `flood`: all 63 pairs are offered 4 Q | 4,694 | 4,609 |

The filter takes about 260 instructions per contended offer, and exempt transfers skip the auction. Its tables miss the cache, though: with `flood`,
`leader build` took 709, 1,180 and 1,425 ns before, and 907, 1,285 and 1,691 ns after, alternated on a busy machine.

## Not done

Splits are counted but never exempt. The destination still divides its quota by source, whatever part of a source's demand is light.
The simulator's checker verifies window, order, delay and fees of exempt transfers, but not who should be exempt: the scripted tests do that.

## Details as of `6731f75a`

### Neighbors of a flood

While transfers to a destination have to wait or to bid, their source counts them by payee and by payer. A transfer is **light** if its
payee, its payer or both have had far fewer of them than those of the median transfer: less than a quarter of that count, rounded down to a power of 2.
Light transfers are **exempt**: they get the window first and pay no fee, whatever they bid. Once saved, they are credited in order, like any other.

| Flood | Exempt |
|---|---|
| To one payee, which takes most of the source's transfers to its shard | Payments to the shard's other accounts. Every payer of the hot payee bids |
| From a few payers to several or many payees, such as a payroll | Payments of the source's other accounts |
| Spread evenly over payers and payees | Nothing. The flood pays as a whole |

- **Exemptions take at most half of the pair's window.** Unused ones accumulate up to one block's window plus 4, and the last go to the lowest counts.
  Any further transfer bids. A busier account is light only while all light transfers together need at most 3/8 of the window.
- **That half is also the most that a flood can get free,** for example by spreading out behind a larger flood of refused transfers. A flood that moves
  to a new payee has its first transfers to it free, up to about half of one block's window for each move.
- **A source needs about 8 recent transfers per hot account** to tell them apart. Counts are halved every 4 blocks, or after 256 transfers if that takes longer.
  Hot accounts with fewer than 2 to 3 transfers per source and block look like an even flood. A new leader starts counting again.
- **A former hot account is light again** within about 20 blocks, or as soon as the congestion ends.
- **Splits count, but are never exempt.** A source's window does not grow for its light transfers, so a payroll to a congested shard still gets only its source's share.

### A hot payee

In `hot-payee.toml`, 16 shards offer one merchant 4 Q with bids of 1 to 100, and the other accounts of its shard Q/5 without bids. On 3 real nodes
(`bursa bench workloads/hot-payee.toml --nodes 3`, three runs of a dev build), 99.95% to 99.98% of `neighbors` were on time and none paid a fee.
The table is from `bursa simulate --nodes 3`, for cross-shard transfers. The flood starts after 3 s.

| Variant | Neighbors on time and free | From 10 s on | The flood's mean fee |
|---|---|---|---|
| As above | 99.97% | 100% | 72 |
| The flood bids the ceiling; nothing | 99.97%; 100% | 100% | 9,066; 0 |
| The leader of the merchant's shard is killed | 99.97% | 100% | 64 |
| 10; 50 hot payees | 99.7%; 98.9% | 100%; 99.95% | 72 |
| 100; 200 hot payees | 96.6%; 90.4% | 99.8%; 99.4% | 72 |
| 500 or more | 11.8% | 0% | 69 |
