# When the client leaves a leader

## Problem

A paused or cut-off leader sends nothing, and neither does a healthy one whose credits wait behind a
congested destination. The client must leave the first within about a second, and must not resend to
the second, since resends add load exactly when there is too much.

## Options

The first two were rejected by argument and not built.

| Option | Assessment |
|---|---|
| A timeout per attempt | Any value is too long for a pause or too short for congestion |
| A ping per connection | An overloaded node fails it, and then all its requests are resent at once. Passing it says nothing about leadership. |
| **Move only when another node answers as leader** | Chosen. One search per shard probes with an empty read while the requests wait. A slow leader costs one probe per 250 ms. |

## Measurements

On a fully busy 32-core machine. With 3 nodes, 64 shards and one closed-loop caller per shard, the
longest call, election included, in three runs each:

| Fault | Longest call |
|---|---|
| `SIGKILL` | 40, 42, 169 ms |
| `SIGSTOP` | 1,031, 945, 958 ms |

In virtual time against a mock, 1,000 open requests and a 100 ms election cost 1,000 resends and fewer
than 50 probes.

The client alone, on one thread, against a loopback server that answers at once:

| Load | Transfers/s | Client CPU per transfer |
|---|---|---|
| 6 nodes, batches of 1,000 | 6.1 to 9.9 million | 0.09 to 0.11 µs |
| 6 nodes, single transfers, 2,048 callers | 70,000 to 145,000 | 7 to 13 µs |
| 1,000 nodes, 1,024 shards, batches of 30 | 0.7 to 1.0 million | 1.0 to 1.2 µs |

The profile of single calls is flat, spread over allocation, channels and first touches of each
call's state. Against 3 real nodes, one client made 65,000 to 96,000 single calls/s with no thread
saturated. Merging concurrent calls into one request was not built: at 150,000 calls/s over 6 gateways
and 64 shards, a gateway sees one call per shard every 2.6 ms, so merging would have to add delay.

## Bugs

- **One lost probe could stall a search for good.** A search kept one probe outstanding per node, with no
  timeout, and lived as long as requests kept arriving. It was found through a flaw in the mock, which
  dropped a request and then answered later ones on the same connection. TCP cannot do that, and the
  mock was corrected, but a node that loses a request can. Probes now time out after 3 s.

## The HTTP clients

Python lost 10 s on a node that was cut off, since that node retries for so long, and 12 s on a paused one. Python and TypeScript now follow the rule above with
`/readyz`. Once a request has been open for 0.5 s, beyond any `wait_ms`, the client ranks its node as silent, unready or ready, and moves only to a node of a higher rank. So a shard that is down
everywhere, or a slow one, causes no resend.

That needs a second request while the first is open, which blocking I/O cannot do. There was also to be an asynchronous client, without a second copy of the rules.

| Option | Assessment |
|---|---|
| Generate the blocking client from the asynchronous one | Two copies in the tree, and the probe and the batching need threads in one of them |
| Generators that yield requests | One copy, but every method needs two typed wrappers |
| Run each whole call on a background event loop | It would consume the caller's iterables there, and a database cursor belongs to its thread |
| **Run the coroutine on the caller's thread, and only its I/O on a background loop** | Chosen. A call is one coroutine and one line |

Single transfers are merged. A fixed number of open requests would let one dead shard block every call, and a fixed delay slows a lone caller. So a batch waits 2 ms per open request:
a latency of 10 s gives 100 open requests. A refused batch is halved until the refusal is one call's own.

One process, 10,000 single transfers/s for 10 s against three nodes with TLS, three runs each, at a load average of 54 on 32 cores (`python/benchmark_singles.py`, `typescript/scripts/benchmark.ts`):

| Client | p50, ms | p99, ms | CPU per transfer |
|---|---|---|---|
| Python | 33, 43, 41 | 176, 134, 189 | 64 to 71 µs |
| TypeScript | 25, 30, 25 | 48, 65, 48 | 37 to 39 µs |

Merging had a cost that these runs did not show: a node answers a batch as a whole, so one transfer of a stopped shard held its batch for 10 s.

| Option | Assessment |
|---|---|
| A request per shard | 64 requests per batch undo the merging, and `wait=credited` also depends on the payee's shard |
| Resend the rows of a slow batch in halves | It adds load when a node is slow, and turns `retry_later` into `unknown` |
| Answer early with `unknown` for the rest | The same resends |
| **The node streams the results that it has** | Chosen. Only after 250 ms and a first result, so a fast batch costs the same and a refusal keeps its status. An older node ignores the header |

Merged requests also left the limit of 100 open requests, which the resends for a stopped shard would fill. With 1,000 calls/s for 20 s, a tenth of them for a stopped shard, in one run
each at a load average of 200, the other calls took:

| Node | Python p50, p99 | TypeScript p50, p99 |
|---|---|---|
| Answers a batch as a whole | 10.1 s, 10.2 s | 10.1 s, 10.2 s |
| Streams | 0.35 s, 0.53 s | 0.34 s, 0.51 s |

A refused batch was halved only on its first attempt. After a lost response, one bad row made every call of the batch `unknown`. The halves now keep each row's history.

A Python transfer through a paused node took 1.3 s in each of four tries.

Bursts of reads were the worst case. Each client opened a connection per read, and the pool of httpx compares every request with every connection. Both clients now
have 100 open requests per node, besides long polls and probes. A probe that times out no longer counts if the node has answered meanwhile, since a busy client times out too.

| Concurrent reads over TLS | Python before | Python | TypeScript before | TypeScript |
|---|---|---|---|---|
| 1,000 | 6 to 11 s | 1.2 s | 3.1 to 3.4 s | 0.2 to 0.3 s |
| 5,000 | 4,663 failed | 7.6 s | 3,968 failed | 1.0 s |

`JSON.parse` rounds the ids of system accounts, and an exact parser is slower. TypeScript uses the exact one only for a text with 16 digits in a row, and then converts the fields
that a table from the OpenAPI document names.
