# Failover of the HTTP clients behind a load balancer

## Problem

[The rule](client-failover.md) is to leave a node only for one in a better state. Behind a TCP balancer the client has one endpoint, and a probe takes a new connection, which
reaches any node. So the node of an open request cannot be probed, and its silence looks like a slow shard. With its default checks, HAProxy goes on passing new connections to a
failed node for about 6 s, and never closes the old ones.

## Options

Only the last was built. The others were rejected by argument.

| Option | Assessment |
|---|---|
| Drop the connections after a failed attempt | Needed, and done, but an attempt fails only after 10 to 12 s |
| Have an unready node close its connections | A paused node cannot |
| Probe on the request's own connection, with HTTP/2 | Exact, but a new protocol stack in both clients, and none for HTTP/1.1 proxies |
| Name the node in each response, and dial until a probe reaches it | The number of dials grows with the cluster, and a new connection has no name yet |
| Abandon a request after 1 s, and resend it | A slow `retry_later` becomes `unknown`, and a slow commit of a payroll meets its own revision |
| **Copy it once to a new connection whose node is ready, and keep both open** | Chosen |

The copy follows `/readyz` on the same connection, so it reaches the node that answered. Dials start after 1 s, at intervals that grow from 100 ms by half. A final answer to
either copy wins. `retry_later`, `overloaded` and a refusal say that nothing was saved, so they wait for the other copy, and become unknown if it fails.

Only a client with one or two endpoints does this, since a replicated cluster has more nodes. With the nodes listed, a slow shard still causes no resend. Three or more balancers
are taken for nodes, and such a client leaves a failed node when its attempt fails. A long poll is copied 1 s after its wait.

Connections are dropped at most once per second and endpoint, since otherwise each shed request would cost an overloaded node a handshake.

## Python's I/O loop

`AsyncClient` used the caller's loop. Connections per loop would have fixed [CT1](bugs/CT1-python-runtime-error-after-payment.md), but a check of a silent node would end with each
short `asyncio.run`, and a loop that is closed without cancelling its tasks leaks them. So both clients now use the background loop. aiohttp has a pool without httpx's quadratic
cost, but none of the rules here, and would have replaced the package's main dependency in a release of fixes.

## Slots

A fixed share of `256 / shard_count` leaves a hot account four requests with 64 shards. A limit on only the young requests lets a stopped shard take every descriptor. The chosen
threshold follows the free slots, so one busy shard gets 52, and 64 stopped queues get at most four each.

## Measurements

The longest of five transfers after the fault, of 4 clients of each kind (8 for the zone), in three runs at a load average near 100 on 32 cores. The failed nodes did not lead the
payer's shard, so no election is included. HAProxy had its default checks.

| Fault | `Client` | `AsyncClient` | TypeScript |
|---|---|---|---|
| A paused node behind HAProxy | 1.05 s | 1.14 s | 1.13 s |
| A cut-off node behind HAProxy | 1.16 s | 1.07 s | 1.46 s |
| 8 of 24 nodes paused | 1.36 s | 1.35 s | 1.29 s |
| A paused node, and the first nameserver falls silent | 1.28 s | 1.31 s | 1.31 s |
| The same, silent from the start, after a first call of up to 5.7 s | 1.27 s | 1.32 s | 2.01 s |

Old and new alternately, against three nodes with TLS, at a load average near 150, which explains the spread:

| Load | Before | After |
|---|---|---|
| `AsyncClient`, 10,000 single transfers/s: p50 | 37, 61, 16 ms | 42, 183, 41 ms |
| CPU for each | 72, 50, 74 µs | 60, 62, 79 µs |
| `AsyncClient`, serial reads: CPU for each | 1.50, 1.28, 1.78 ms | 1.64, 1.52, 1.80 ms |
| `AsyncClient`, 5,000 concurrent reads | 15.2, 12.8, 8.3 s | 19.3, 12.1, 11.3 s |
| TypeScript, 10,000 single transfers/s: p50 | 26, 27, 16 ms | 28, 13, 16 ms |
| CPU for each | 40, 37, 48 µs | 43, 55, 55 µs |
