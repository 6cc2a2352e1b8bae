# Keeping one client from hurting the others

## Problem

At 0.1.0, each of these took a node down or stalled every other client: unread pages, uploads that sent only a
`Content-Length`, idle connections, 64 feed readers, frames of four million empty strings, and an unread standard error.
The common cause was accounting for estimates instead of bytes: a page's permit ended before its JSON was sent, and an
upload's began before any byte had arrived.

## Design

- One budget type for both protocols (`bursa-budget`). A reservation travels with the bytes, into the socket write.
- A connection must leave 64 times its own bytes free. Clients often share one token and one address, so size is the only
  thing that tells a bystander from a heavy client. Waiters are served fairly by token.
- While memory is short, a connection that moves under 256 KiB/s is closed after 1 s. A byte now and then is no progress.
- A newcomer always gets a descriptor, and an anonymous or idle connection is closed for it.
- Pages are read and encoded on threads at nice 5, and cross a binary connection in 64 KiB fragments.

## Options not taken (reasoned, not built)

| Option | Why not |
|---|---|
| Return shorter pages than `limit` | Programs may take a short page as caught up |
| Stream a page as 16 reads of 4,096 | Each read waits for a log entry, which is up to 100 ms under load |
| A second runtime and second gateway connections for heavy requests | Does nothing for binary clients, which mix both kinds on one connection |
| Only evict, never wait | Slow but honest readers would evict each other for ever |
| One budget for HTTP and the binary protocol | An HTTP request holds memory while it waits for a binary one |

## Wrong guesses

- Pages and requests first shared one budget, with more headroom for pages. 300 stalled uploads then filled it, and a
  statement of 10 lines had a p99 of 701 ms. With a capacity per class it was 19 ms.
- Refusing an oversized list before allocating was not enough: 24 clients then sent 8 GB/s of frames to be refused, and the
  bystander's p99 went from 18 to 48 ms. A pause of 60 ns per invalid byte cut that to 0.4 GB/s.
- The first measurement of binary readers used a node that did not lead the shard, and timed only refusals.

## Measurements

`cargo run -p bursa --example isolation -- BURSA --seconds 3`, dev profile, nodes under `ulimit -d` of 2 GiB. Other
builds kept the load average at 34 to 41 on 32 cores, so the idle p99 itself ranged from 6 to 90 ms and the ratios are only
indicative. Each cell is the bystander's transfer p99 in ms, without and with the load.

| Case | 0.1.0 | Peak MiB | Now, three runs | Peak MiB, worst |
|---|---|---|---|---|
| Unread pages | aborts | | 7 to 9, 15 to 13, 20 to 32 | 581 |
| Unread binary pages | 6 to 7 | 664 | 7 to 8, 9 to 12, 23 to 23 | 422 |
| Empty uploads | every transfer refused | 138 | 16 to 22, 7 to 17, 25 to 27 | 110 |
| Stalled uploads | every transfer refused | 240 | 17 to 74, 19 to 38, 18 to 20 | 376 |
| Stalled frames | 11 to 40 | 1,370 | 12 to 12, 6 to 13, 20 to 59 | 362 |
| Idle connections | 21 to 25 | 100 | 9 to 19, 12 to 20, 23 to 86 | 127 |
| Idle sessions | 23 to 20 | 90 | 26 to 21, 18 to 15, 31 to 26 | 143 |
| Feed readers | aborts | | 23 to 35, 19 to 33, 30 to 46 | 651 |
| Statement readers | 28 to 1,090 | 1,268 | 19 to 42, 23 to 36, 24 to 57 | 481 |
| Binary readers | 24 to 146 | 680 | 14 to 141, 28 to 71, 25 to 72 | 448 |
| Oversized lists | 15 to 365 | 1,558 | 19 to 17, 90 to 24, 26 to 67 | 172 |

No bystander request failed in any of the three runs. The idle cases here have 20,000 descriptors; the test runs them
with 1,024.

## On a quiet machine

The release build of `8beae88`, alone on a virtual machine with 8 cores, one run of 5 s per case. Each cell is the
bystander's p99 in ms, without and with the load. No case had an error, and the largest ratio is 1.7.

| Case | Transfer | Statement | Peak MiB |
|---|---|---|---|
| UnreadPages | 8.7 to 11.7 | 11.4 to 12.1 | 503 |
| UnreadBinaryPages | 10.1 to 7.7 | 9.3 to 8.3 | 324 |
| EmptyUploads | 6.6 to 7.1 | 7.7 to 6.9 | 111 |
| StalledUploads | 6.8 to 10.9 | 7.1 to 12.3 | 319 |
| StalledFrames | 6.7 to 8.0 | 6.9 to 7.3 | 306 |
| IdleConnections | 6.0 to 9.4 | 7.3 to 11.3 | 120 |
| IdleSessions | 7.6 to 5.8 | 8.7 to 6.7 | 134 |
| FeedReaders | 6.6 to 10.1 | 6.3 to 10.8 | 547 |
| StatementReaders | 8.2 to 10.2 | 9.6 to 10.6 | 346 |
| BinaryReaders | 5.1 to 7.3 | 5.4 to 7.9 | 181 |
| OversizedLists | 6.0 to 6.7 | 6.6 to 8.7 | 128 |

## Details as of `6731f75a`

### Limits per node

| Resource | Limit | At the limit |
|---|---|---|
| Client connections | Half of the open file limit, less 2 + `client_threads` per node, and at most 8,192 | A newcomer replaces the oldest connection that has shown no token, or else the longest idle one of the token with the most connections |
| Peer connections before their handshake | An eighth of it, and at most 1,024 | A newcomer replaces the oldest |
| Memory for requests, from their first byte until the reply is sent | 192 MiB for HTTP, and 192 MiB for the binary protocol | Large requests get 503 or `overloaded` |
| Memory for pages of history and other large reads | The same again | Large pages wait, in turns by token |
| Memory for admitted transfers, until their last result is sent | 1/32 of the node's memory, and at least 192 MiB | Large batches get `overloaded` |
| Open requests of one binary connection | 65,536 | The connection is not read |
| A client that sends a request or reads a reply at under 256 KiB/s | 1 s, while either memory is short | It is disconnected |
| Transfers without a first answer | What the shard answers within 500 ms | `overloaded` |
| Reads, while transfers arrive | about a fifth of the core's time | They wait, and then get `overloaded` |
| A client that does not read | 10 s (binary), 30 s (HTTP) | It is disconnected |
| An idle HTTP connection | 60 to 120 s after its last request began | It is closed once its requests are answered |
| Queueing delay of a client thread | 10 to 40 ms for reads, and 60 ms for writes | 503 |

A connection must leave 64 times its own memory free, up to a quarter of the limit, so heavy clients always leave room
for light ones. The limits count bodies: an open HTTP request takes about 7 KB more, so many single transfers to a shard without a leader can take ten times the limit.
Pages of history are read and encoded by threads of a lower priority, in turns by connection and shard.
The node raises its open file limit to the hard limit, and logs the resulting `client_connection_limit` at start.
