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

A 200 in that case was considered again for 0.5.0, and not built. If the account's shard has never seen the id, a silent shard with an undelivered payment to the account
looks like one without, to every live node. Whether the 200 said `cancelled` with a flag or `unknown`, a program that pays again unless the result is paid would
[pay twice](bugs/N74-cancel-by-payee.md) after naming the payee. The 503 already says that the account will never pay, and names `as_payer`.

## Statements

The same mistake was in periods: a statement could not say that it was partial. `is_final` is now read from the shard's committed time before the
page. Two cases needed care. An unknown account reveals no time, and may be created before the page is read. And a newest-first reader that began before
the period's end never sees the later lines, so its cursor carries the first page's value. The Python client's extra `as_of` request is gone.

## Details as of `6731f75a`

### Cancel

`POST /v1/accounts/{id}/transfers/{uuid}/cancel` takes no body and returns a result. If the id already has an
outcome, that is the result: a saved transfer is not reversed. Otherwise the id becomes `rejected` with the reason
`cancelled`, and no delayed attempt can land afterwards. Cancelling an id of the issuer needs a `mint` token that is not
limited to accounts, and of a fee account `admin`.

If the payer does not exist, the answer is 404. While the shard's disks are full, it is 503. Neither stores or settles
anything: an attempt may still land, for example once the account has been created.

Ids are scoped to the payer, so `{id}` must be the payer, which for a mint is `issuer`. `cancelled` means that `{id}` will never pay that id.
If `{id}` is the payee of a transfer or an open hold with that id, the answer is 409 and names the payer; the transfer stays paid, and the hold open.
A payment by `{id}` with the same id is cancelled all the same.

With `?as_payer=true` you assert that `{id}` is the payer, and the cancel takes one commit of that shard. **Pass it whenever `{id}` comes from the
transfer that you sent.** The Rust and Python clients do so for the transfers that they have reported as `unknown` or `retry_later`.

Without it, the node commits the cancel first, and answers `cancelled` only after it has searched every shard's outbox and open holds, and the whole
statement of `{id}`. If a shard or the archive is down, or the search takes over 10 s, the answer is a 503 with the `field` `as_payer`. `{id}` will then never
pay the id, but may be its payee. A retry at the same node, or with the same Rust client, continues the search. After another 503, a lookup shows whether the id is cancelled.
In the command line and in Rust, the 10 s are the timeout. The command line keeps no progress.

A cancel binds only `{id}`: another payer's transfer with that id can still land, even one to `{id}`. For a `mint` token, the 409 for the id of a burn names neither its payer nor its amount.
