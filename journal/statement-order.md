# Newest-first statements

## Problem

The dashboard showed the oldest 20 of an account's 5,812 lines, and the latest was 290 clicks away.

## Options

| Option | Cost of the newest page | Verdict |
|---|---|---|
| Read forward and keep the tail | The account's whole history, archive included | Rejected |
| Guess a start index from the shard's event count, and widen | Repeated reads; no bound for a quiet account | Rejected |
| Search the same indexes backward | What the page returns, plus one index page per local segment that it passes | Built |

Records store no balances. A forward page starts from the genesis balance, and a backward one from the ledger's balance, taken
together with the history's view, and reverts each posting.

## The first version read too much

It reused the forward search's window of 64 manifest nodes per read. For three lines, the worst of three positions took 20
requests to the store at 64 archived segments and 97 at 4,096. The backward search now starts with one node per level and widens
fourfold per batch. The test requires that the older history costs at most twice as much.

## The cursor

A forward cursor is anchored on the event before its position, which takes a second read and is usually another account's. A
backward cursor is anchored on the oldest line that its reader has seen, and the next page reads that line again. So one request
verifies it, and a limited token learns nothing about others.

One cursor for both directions would work, since both are a position and a balance. It was rejected because a caller who forgets
`order=desc` on the second page would silently read the same lines again, forward.

## Details as of `6731f75a`

### Statements

`GET /v1/accounts/{id}/statement?cursor=&limit=&order=&from=&to=&code=&reference=&wait_ms=` returns a page of the lines that changed the balance,
oldest first.

```json
{"account": 41, "opening_balance": "10000", "closing_balance": "8747", "next_cursor": "1a3_222b_9b1e44c7_70d2e6b1_c41f08a9_4_5f0c91d2",
 "is_final": false,
 "lines": [{"event_id": "1-419-0-7d20c3e5", "kind": "debit", "height": 812, "unix_ms": 1799345678123, "id": "...", "from": 41, "to": 2,
            "amount": "1250", "fee": "3", "balance": "8747"}]}
```

A line has `reference`, `code`, `refund_of` and the fields of a posting if its transfer does, and so has an event.
A `debit` subtracts `amount + fee` and a `credit` adds `amount`. A shard's fee account also has `fee` lines, which
add `amount`. `balance` is the balance after the line, and in this order each page opens with the previous page's closing balance.

With `code` or `reference`, only the lines that match exactly are returned, each with its true `balance`. The node reads the statement for them, so give `from` and `to`
for a long one. It stops after a million lines, with `"has_more": true`, and then an empty page is not the end.

With `wait_ms`, up to 60,000, a request that has no line waits for one. Any token of the account may do that, so a payee follows its credits by passing
each `next_cursor`, and starts at the present with `from`. A line's `event_id` is that of the feed.

With `order=desc` the first page has the newest lines, newest first, and each `next_cursor` leads to older ones, down to an
empty page. Later transfers do not shift those pages. A page costs what it returns, whatever the account's age, and reads
the archive only if it reaches archived lines. In either order `opening_balance` precedes the page's oldest line and
`closing_balance` follows its newest. A cursor is valid only with the order that issued it.

`GET /v1/accounts/{id}/statement.csv?order=&from=&to=&code=&reference=` streams all lines up to at least the time of the request, with the columns
`kind,height,unix_ms,id,from,to,amount,fee,balance,refund_of,leg_index,reference`. If a read fails midway, the connection closes without the final
chunk, which HTTP clients report as an error. HTTP/1.0 has no chunks, so there the node first reads the whole statement to send a `Content-Length`, and a failure
resets the connection. A reverse proxy that speaks HTTP/1.0 needs a timeout that covers that first read.

### Past times

```sh
call '/v1/accounts/41/statement?from=2027-01-01T00:00:00Z&to=2027-02-01T00:00:00Z'
call '/v1/accounts/41?as_of=2027-01-31T23:59:59.999Z'
# {"id": 41, "balance": "8747", "as_of": "2027-01-31T23:59:59.999Z"}
```

| Parameter | Meaning |
|---|---|
| `from` | Only the lines at or after this time. The period opens with the balance before them. |
| `to` | Only the lines before this time. It may be in the future, and is a 400 before `from`. |
| `as_of` | The balance after every line at or before this time. The response has only `id`, `balance`, `as_of` in UTC, and `name` for a system account. |

- A time is in RFC 3339, with `Z` or an offset. Write `+` as `%2B` in a URL. It is compared with each line's `unix_ms`, the time at
  which the account's own shard recorded it. So the payee of a cross-shard transfer can have it in a later period than the payer.
- Consecutive periods share no line and miss none. `as_of` equals the closing balance of a period that ends 1 ms later.
- Send the same `from`, `to` and `order` with each `cursor`, or the status is 400. A period without lines gives an empty page with its balance.
- **`is_final` is true only if the shard's committed time has reached `to`.** The period then gains no line, unless a recovery or a
  restore changes the history. Close your books only on such a statement. With `order=desc`, every page has the value of the first. CSV has it in the header `Bursa-Is-Final`.
- A `to` or an `as_of` up to 5 s ahead of the shard's clock is waited for, with a 503 if that clock has not reached it 5 s later. A later `as_of` is a 400, so a past balance
  is always final. A later `to` gives the lines so far, or a 503 if it has passed by the clock of the node that you ask. The command line and the Rust and Python clients use their own clock for this.
- Before its creation an account's balance is 0, and that of a genesis account is its initial balance.

Month-end has the costs, and the export of all accounts.
