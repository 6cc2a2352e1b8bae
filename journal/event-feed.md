# One event feed

## Problem

A wallet's backend that wanted every event had to poll each shard with its own cursor: 64 loops, and no way to wait. Each
poll is a linearizable read, and so a commit.

## Where the order comes from

| Option | Verdict |
|---|---|
| A merged log, kept by one shard | Puts one shard on the path of every event, and doubles the history |
| Merge by time, with one time as the cursor | The cursor is tiny, but the feed can pass a time only when every shard has. One shard that is down, or one wrong clock, stops it |
| Consumer groups with offsets on the server | Replicated state per reader, which a recovery would also rewind |
| A position per shard in the cursor | Built. No state on the server, so a failover changes nothing. No order across shards |

## The cursor

A shard's own cursor is anchored by a checksum of the event before it (cursors.md). One checksum over all anchors would be
shorter, but can be verified only by reading every shard for every page, which a shard that is down prevents. Recovery counts in
place of anchors would be nearly free, and would miss a restore of all nodes. So each position keeps an anchor, and both are
bit-packed columns. Above 256 shards an anchor has 16 bits, so a rewind of one shard is missed once in 65,536.

| Shards | Characters, measured with few events | Bound, with up to 2^40 events each |
|---|---|---|
| 64 | 362 | 800 |
| 1,024 | 2,747 | 9,600 |
| 4,096 | | 38,300, so above 2,048 shards a node accepts a request head of 64 KiB |

## Waiting

| Option | Idle cost per shard | Delay |
|---|---|---|
| Each reader polls | Readers times the polling rate | Half an interval |
| Each reader has a held request at each leader | One commit per reader and renewal | One commit |
| A node polls for all its readers | 4 to 10 commits/s, against the 2 that seal blocks | 50 to 125 ms |
| A node has one held request for all its readers | 0.5 commits/s | Built |

Only the last was measured. The client probes a leader whose request is open for 250 ms, which would have made a held
request as dear as polling, so an attempt now has a hold time. The held request returns only the head, and each reader
then reads its own page.

Three nodes in the dev profile, at a load average of 70 to 170 from other work, one run:

| | 64 shards | 1,024 shards |
|---|---|---|
| Cores used by all nodes with 0, 1 and 1,024 waiting readers | 0.147, 0.148, 0.145 | 2.13, 2.40, 2.51 |
| From sending a transfer to its event at a waiting reader, median | 22 ms | 425 ms |
| From sending it to `saved` | 12 ms | 208 ms |
| Until all of 1,024 readers have it | 199 ms | 372 ms |
| An empty page without `wait_ms` | 47 ms | 494 ms |

## What an empty page means

Cached heads are hints. An empty page must still mean caught up, so it needs a head of every shard from a request that began
after the reader's. Concurrent readers share those requests, and a wait of over 4 s gets them from the renewals.

A shard that does not answer could make the page a 503, which keeps "empty means caught up" without exception. Then
every idle reader would fail for as long as one shard is down, and clients would give up. The page lists
`unavailable_shards` instead. An empty page first waits 3 s for the shard, so an election does not show. A page with events waits 250 ms.

## Fairness

Reading all shards for every page is fair, but with 64 shards and 1,000 events it takes 64 reads of 15 events. A page takes shards in turn
until each could have 256 events, and divides itself equally. The turn is in the cursor.

## A unique key

Consumers deduplicated by `(shard, index)`, which the halves of a local transfer share. Adding the half is not enough: a recovery or a restore reuses
indexes, and a consumer would drop the new events. So `event_id` also has the event's checksum, as cursors do. It adds up to 50 bytes to an event's JSON.

## Many consumers

With 1,000 waiting consumers at 100 transfers/s, the nodes used 5 cores and events were 0.7 s late: each consumer read each changed shard itself. The target is
0.5 cores and 50 ms. A page costs a request, and a bare one takes 17 µs, so a page per consumer every 40 ms is 0.43 cores before any work of the feed.
The target is therefore at the floor of long polling.

| Part | What it removes |
|---|---|
| Rounds of up to 40 ms | A request per consumer and event |
| Shared reads of up to 256 events | A shard read per consumer |
| Shared pages, for consumers at one cursor | The waits for each shard, and the JSON |
| One set of heads per round, and no turn in the cursor after a complete page | Different cursors for consumers that are equally far |

Nothing is invalidated, since a consumer takes only a read that began after its request. A revocation succeeds only once every shard has it, so one shard's check
per token and page is enough, if it follows the request and the page's events. A lease would have saved that read, but would rest on a clock.

`cargo run --release -p bursa --example feed_consumers -- target/release/bursa` measures this. **No run shows the target.** Each ran once, with the consumers
starved of CPU, and the nodes used 0.4 to 0.7 cores without any consumer.

| Build | Load average | Cores | p50, ms |
|---|---|---|---|
| Rounds and shared reads, dev profile | 80 to 110 | 1.7 to 1.8 | 487, 893, 1,567 |
| Rounds and shared pages alone, release profile | 125 | 3.7 | 2,246 |
| All four, dev profile | 300 | 1.6 | 7,642 |

Shared pages alone were a wrong guess. Pages that are planned milliseconds apart end at different cursors, so consumers that diverged once never met again, and each read
every shard.

## Details as of `6731f75a`

### Event feed

`GET /v1/events?cursor=&limit=&wait_ms=&shards=` returns the events of all shards, with one cursor. It needs a token that
is not limited to accounts. `bursa relay` delivers it to a webhook.

```json
{"events": [{"event_id": "1-419-0-7d20c3e5", "shard": 1, "index": 419, "kind": "debit", "height": 812,
             "unix_ms": 1799345678123, "id": "...", "from": 1, "to": 2, "amount": "1250", "fee": "3", "sequence": 17}],
 "next_cursor": "AQQCAAkAo0cBAAAgABkEr2Ye", "unavailable_shards": []}
```

| Parameter | Meaning |
|---|---|
| `cursor` | The previous `next_cursor`, from any node. Empty starts at the first event. `latest` starts after the newest, and is a 503 unless every shard answers. |
| `limit` | The most records in the page. The halves of a local transfer are one record, with one `index`, and no page splits them. |
| `wait_ms` | If there is no event, how long to wait for one. Default 0. The answer comes as soon as one is committed. From 32, 64 and 128 waiting requests, a node answers in rounds of 10, 20 and 40 ms, unless the page is full. |
| `shards` | Only these, as in `0-15,32`, so that consumers can divide the feed. The cursor keeps its position in the others, which is their start after `latest`. |

- **Each event comes exactly once** to a reader that passes each `next_cursor`, through any failover. Store the cursor together with the
  effects of its page. A repeated request may return another selection of the events after its cursor.
- **`event_id` is the key to deduplicate by.** It is opaque, unique in the cluster and the same on every read, also in a shard's own events. `(shard, index)` is
  no such key: the halves of a local transfer share it, and a recovery or a restore gives it to new events.
- Each shard's events come in apply order, with consecutive `index` from 0. Different shards have no order, so a `credit` can
  come before its `debit`.
- **Caught up** is a page with no `events` and no `unavailable_shards`. The reader has then seen everything that was committed before
  it sent the request.
- **A shard that is down holds up no other.** It is listed in `unavailable_shards` after 3 s without an answer, as is one whose unread events
  need an archive that is down. Its events follow when it returns. Until it is listed, a response can be up to 3 s late. If no shard answers, the response is a 503.
- A slow shard gets twice its last response time instead of 3 s, up to 10 s. A node that has never had an answer from any shard waits 10 s.
- Shards with unread events take turns and share a page equally, so a busy one delays a quiet one by a few pages at most.
- The cursor is checked against the history like a shard's own. It stays valid after a recovery or a restore that kept every event
  before it. Otherwise it is a 400 that names the shard, and nothing is skipped.
- The cursor has at most 800 characters with 64 shards, and 9,600 with 1,024. Allow for that in a proxy's limit on URLs.

A waiting request costs the shards nothing. A node keeps one request open at each shard for all of its readers, and renews it every 2 s.

### Events

`GET /v1/shards/{index}/events?cursor=&limit=` is the shard's whole history in apply order, in pages.

```json
{"events": [{"event_id": "1-419-0-7d20c3e5", "kind": "debit", "height": 812, "unix_ms": 1799345678123, "id": "...",
             "from": 1, "to": 2, "amount": "1250", "fee": "3", "sequence": 17}], "next_cursor": "1a4_7d20c3e5_c8a61f09"}
```

| `kind` | Meaning |
|---|---|
| `debit` | `from`, on this shard, paid `amount + fee`. |
| `credit` | `to`, on this shard, received `amount`. Its `fee` is 0. |
| `rejected` | The id got the final `reason`. `id_conflict` is not recorded. |
| `hold_created` | `from` reserved `amount` for `to`. |
| `hold_captured`, `hold_voided`, `hold_expired` | The hold ended, and its whole `amount` is no longer held. A capture's `debit` is the next event. |
| `account_created` | Account `to` was created. |
| `frozen`, `unfrozen` | Account `from` was frozen or unfrozen. |
| `account_closing`, `account_closed` | The closure of account `from`, with the sweep target `to`, began or is complete. The first repeats if a request changes the target or overrides a freeze. |
| `pair_resumed` | The halted pair from shard `from` to shard `to` has resumed. |
| `shortfall` | The recovery account paid `amount` to `to`, which lacked it for the restored debit that follows. |
| `repayment` | `from` returned `amount` of its debt to the recovery account. Its `id` is nil. |
| `recovered` | A recovery has restored its last debit and credit. |

A cross-shard transfer is a `debit` on one shard and a `credit` on the other, with the same `id` and `sequence`. A local
transfer is a `debit` directly followed by its `credit`, with a null `sequence`; the two count once toward `limit`, so
no page splits them. Other fields that a kind does not use are zero. Genesis accounts have no events. `unix_ms` is the
leader's wall clock, and never goes back within a shard. Entries of 0.2.0 and earlier may.
