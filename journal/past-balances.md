# Periods and past balances

## Problem

A month's statement started at the account's first line, and so did any past balance. Records store no balance and there is no
index by time. Plain transfers may not grow, and the segments of earlier formats are immutable and partly archived.

## From a time to a position

Entry times never go back, so a binary search over the blocks needs no index. An answer is final once the shard has applied an entry at or
after the time, and every read waits for a new entry anyway.

Formats 1 and 2 may hold times that go back. An ordinary binary search probes indexes that depend on the event count, so
on such data its result could change as the history grows. The search instead sets the bits of the index from the highest down, and takes an
index past the end as later. Its probes are then fixed, and its result ascends with the time. That search would always
read the archive, so it first tests the oldest local event. This shortcut can move a bound only if a clock went back across the first event of a
local history, in an earlier version.

## From a position to a balance

| Option | Cost of a query | Verdict |
|---|---|---|
| Walk from genesis or from the present | The account's history | The baseline |
| A balance in every record | None | 4 to 8 bytes on a transfer of 26 |
| Closing balances in each segment's account index | One segment's lines | Nearly as many bytes for retail traffic, where most accounts occur once per segment |
| Sampled balances inside the blocks | About 1,024 lines at any age | The right bound, for 0.02 bytes per event. But segments must be identical on replicas that upgrade at different points of their logs, so the log would have to switch it on. Not built |
| Periodic files with all balances | One interval's lines | Local files that grow with age, with their own repair, transfer and rewind. Not built |
| Sampled balances in the history's snapshot | 1,024 lines, and more in an old shard | Built. A snapshot need not be identical across replicas, and already goes with rewinds, catch-up and backups |

Sampling events, not accounts, gives each account samples in proportion to its lines, with no counter on the path of a transfer. The
sampled offset is a hash of the stride's number, since a fixed one would miss accounts of a periodic load. At 32,768 samples a random half is dropped and the stride
doubles. Dropping a half without doubling would leave old history with none, and dropping every second one would drop all payers or
all payees, since they are sampled in pairs.

What queries learn is kept apart, in a cache. Otherwise a reader could force the samples to be thinned.

## Measurements

Dev profile, load average 80, one run. The hot account has 2.5 million lines from a version without samples, and then as many with them.

| `as_of` on the hot account | First | Median of nine |
|---|---|---|
| No samples, local | 393 ms | 19 ms, by the cache alone |
| No samples, archived | 1,477 ms | 29 ms |
| Samples, local | 11 ms | 13 ms |
| Samples, archived | 19 ms | 21 ms |

The first attempt at the rows without samples showed no difference. The old version had written no snapshot, so the new one had
replayed the whole WAL, and sampled it.

In a profile of three nodes under 140,000 transfers/s, `sample_balances`, `add_sample` and `Ledger::get_account` were 0.10% of the samples, and all of
`History::append`, which selects the events, 0.09%.

## What is left

The bound grows with the shard: at 10 billion events a walk is about 500,000 lines. That is milliseconds for a hot account, whose lines are dense. An
account with one line per block needs seconds locally, and longer on S3. Samples inside the blocks would remove that.

## Details as of `6731f75a`

### Clocks

Each shard records its leader's clock, and never a time before its previous one. Keep the nodes' clocks synchronized.

| Situation | Effect |
|---|---|
| The payer's shard has a clock that is ahead of the payee's | An export can have a credit without its debit. It lists that receipt in `in_flight` with a negative `amount`, so the sums still hold. |
| A shard's time is over 5 s ahead of another's, or stands still | Without `--to`, the export ends at the earliest time of any shard, and warns. Later events are in the next export, which starts at the `to` of `summary.json`. |
| A clock jumps ahead | The shard's time stands still there until the real time has caught up. Its events are in that period. |
| Version 0.2.0 or earlier ran while a clock went back | A period is a contiguous part of the history. Its bound is somewhere among the events whose times overlap. |

### What a past time costs

| Step | Cost |
|---|---|
| Finding a time | A binary search, with one block read per doubling of the shard's history. The leader caches the result. |
| A balance, or the start of a period | The account's lines between that time and the nearest known balance |
| A page of a period | Its lines, and one index page per local segment between them |
| Exported events | The period's events |
| Exported balances | Every account, and every event since `--to`. So export soon after the period ends. |

Events store no balance. Each replica samples one event in 1,024, and keeps the balances of its accounts with the shard's snapshot. An account
therefore has a known balance about every 1,024 of its own lines. A shard keeps at most 32,768 samples, or 0.8 MB, so from about
20 million events on that distance grows with the history: to about 500,000 lines at 10 billion events.

The history of earlier versions has no samples. There the first search reads the account's lines from that time to the
nearer end of the history, and the leader remembers the balances on the way. A search that takes longer than the request's timeout is a 503, and a
resend continues it. All searches run on the low-priority threads that read history.
