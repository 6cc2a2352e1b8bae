# What a cancel may claim

## Problem

Ids are scoped to the payer, so a shard accepts a cancel that names the payee by mistake. `cancelled` then reads as "never paid" for a
transfer that is paid. 0.3.0 searched for such a payment, but a payer's cancel was to need neither another shard nor the archive. So the search
gave up on a timer, and still answered `cancelled`. Three expected failures showed wrong answers: a dead shard, a shard 5 s slower, and an id
whose clock was a day ahead.

## Options

| Option | Result |
|---|---|
| Longer timers | Moves the wrong answer, and removes none |
| Index credits by id | Doubles the index work of cross-shard transfers, and old segments lack it |
| Never search | The mistake stays silent |
| Always commit, and say `cancelled` only as the payer or after a complete search | Chosen |

The search reads every shard's outbox and open holds, and then the whole statement. A receipt leaves the outbox only after its credit, so it cannot
pass between the two. The wait for the payee's backlog only stood in for skipped shards, and is gone. The statement is read from both ends until they
meet; the forward half keeps a checkpoint.

A program that sends, gets `unknown` and cancels must keep working while some shard is down, since that is when it happens. So the Rust and Python
clients remember the last 65,536 ids that they left unsettled, and cancel those as the payer. Remembering every id that is sent would have let a
busy client evict the one that matters within its 10 s timeout. A gateway remembers none, because its callers do not know each other's transfers.

A transfer of another payer can land after any answer. No search can exclude that, and `cancelled` never claimed it.

## Removed

Five guesses: 10 s of usual clock skew, a span of one day, 1,048,576 searched lines, an outage timeout of 1 s, and half of the timeout for
optional checks. With them went the 20 ms poll of the backlog, and all use of an id's time.

## Cost

A cancel without `as_payer` is a 503 while any shard is down, or while the archive is down and has lines of the account. It reads the whole statement,
where a recent version 7 id needed about a day of it. The cancel itself is committed in either case.

## Statements

The same mistake was in periods: a statement could not say that it was partial. `is_final` is now read from the shard's committed time before the
page. Two cases needed care. An unknown account reveals no time, and may be created before the page is read. And a newest-first reader that began before
the period's end never sees the later lines, so its cursor carries the first page's value. The Python client's extra `as_of` request is gone.
