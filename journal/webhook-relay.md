# Telling payees of their money

## Problem

The feed needs a token for the whole cluster, so a merchant's token got 403, and could only poll its statement. Nothing pushed events.

## Waiting on a statement

| Option | Cost | Verdict |
|---|---|---|
| The shard holds each request | State per waiter on the shard's thread, checked after every entry, and a new operation | Not built |
| The node wakes all waiters of a shard when its head moves | A statement read per waiter and entry | Right for few waiters on a busy shard |
| The node scans the shard's new events, and wakes the accounts that they name | An event read per event and node | Right for many waiters |

The node chooses between the last two in each round of 20 ms, and scans if there are at most 256 new events per watched account. So a round costs the smaller of the two.

A signal carries no data. The waiter reads its statement again under its own token, and once more at its deadline, so a lost signal costs only time, and a revoked token
gets nothing. The watch starts before the first read, and a scan that starts or fails signals everyone, so no commit falls between the two. A waiting request bypasses
the gateway's read shedder, which would take it for a slow read.

## The relay

It is a separate process, so a receiver that hangs cannot touch a node, and the cluster stores no URL or secret.

| Decision | Reason |
|---|---|
| Batches of 100 | 200,000 requests/s are beyond a usual receiver. 100 events are about 25 KB, below the usual body limit of 100 KB |
| One request per shard at a time | A debit and the next event of its account arrive in order |
| `webhook-id` is a hash of the body | It is stable across retries without any state. Stable ids across a crash would need each batch stored before it is sent, and receivers need `event_id` anyway |
| No dead-letter queue | The feed is kept for ever, and a skipped credit is worse than a late one |
| It stops at a rewind | The receiver has acted on events that no longer exist. Going on would hide that |

## Measurements

Three nodes with TLS and 64 shards in the dev profile, `bursa bench` at 104,000 transfers/s for 20 s, so 208,000 events/s. The receiver is one Node.js process that verifies each
signature and each shard's order. Other work kept the 32 cores at a load average of 50 to 200, so the rows are not strictly comparable.

| Version | `--batch-size` | Runs | Events/s | Largest lag | Peak memory |
|---|---|---|---|---|---|
| The cursor is synced between pages of 8 requests per lane | 100 | 1 | 77,000 to 116,000 | Grew | 144 MB |
| | 1,000 | 1 | All | 0.9 s | 508 MB |
| The sync overlaps the next page, and pages have 4 | 100 | 1 | 73,000 to 144,000 | Grew | 133 MB |
| | 1,000 | 2 | All | 0.7 and 0.5 s | 321 and 389 MB |
| **A page is what the receiver takes in 0.5 s** | 100 | 3 | 111,000 to 222,000 | Grew to 8 to 10 s | 322 to 437 MB |
| | 1,000 | 3 | All | 1.1, 1.0 and 1.1 s | 443 to 621 MB |
| The same, and the allocator returns memory at once | 1,000 | 3 | 95,000 to 257,000 | Grew to 8 to 12 s | 216 to 245 MB |

Blaming the sync was a wrong guess: with small pages, the relay waited for each page's read. Pages of a fixed large size would make a slow receiver repeat minutes after a crash, so
their length follows its speed. The relay takes 1.5 to 2 µs of CPU per event in batches of 1,000.

Both defaults stay. A batch of 1,000 is about 250 KB, and a receiver that refuses it with 413 would hold up the feed. With a backlog on 64 shards, in three alternating runs of 4 s at a load average of 220,
`--concurrency 32` delivered 181,000 to 216,000 events/s against 114,000 to 180,000, and with a receiver that takes 10 ms, 102,000 to 125,000 against 52,000 to 59,000. That is still not always enough, and
a serial receiver that takes 0.5 s per request would then exceed the request timeout.

For statement waits, on the same cluster without TLS, in one run at a load average of 70:

| Waiting accounts | Nodes' cores when idle | At about 100 transfers/s to random waiters | From the send to the payee's line |
|---|---|---|---|
| 0 | 0.08 | 0.53 | |
| 4,000 | 0.11 | 1.11 | p50 27 ms, p99 57 ms |
