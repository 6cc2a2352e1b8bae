# Payday through HTTP and JSON

## Problem

The target is 3 million transfers/s on six machines, in batches of 1,000 to any node. Nothing measured that with checks.

`bench --http` sends what an application that knows no shards would: each batch mixes all of them. Batches of one shard
would have been far cheaper, and would have hidden the main cost. A mixed batch becomes 64 requests, most of them of 9
transfers, each with its own timers, channels and permits, and two or more responses.

## What was tried

Single runs of 12 s at 1,050,000/s, on six nodes that shared a 32-core machine with a load average of 45 to 70, on tmpfs.
They show directions only. Each row adds to those above it.

| Change | On time | p50 | Node CPU-seconds |
|---|---|---|---|
| None | 0.7% | 14 s | 107 |
| Concurrent batches of a token share one request per shard; an open batch reserves 256 bytes per transfer instead of about 770 | 59% | 1.8 s | 67 |
| The generator opens a fixed pool of connections in advance (two runs) | 100%, 100% | 688, 251 ms | 60, 69 |
| For comparison, the binary protocol | 100% | 34 to 75 ms | 53 |

The two changes of the second row went in together. The old reservation, sized for parsing, allowed a node about 180 open
batches, which at 500 batches/s is a latency of only 0.36 s.

The third row is a fault of the measurement. With a connection per waiting request, latency caused TLS handshakes and
first-touch page faults, which caused latency.

One run at 2.1 million/s failed, with 5 elections, at a load average of 108. The target was not tried on separate
machines here.

## Merging

The delay is 0.3 ms per open batch of the token, up to 25 ms, and nothing below 8 open batches. Open batches are rate
times latency, so a lone caller never waits, and the delay stays a fraction of the latency. A fixed delay would have
doubled a lone batch's 11 ms.

Results are streamed to each batch, so a dead destination delays only the batches that pay it. A merged request counts
as the flow of its first batch's connection, so connections of one token are not kept apart within it.

## What is left

Client threads take about 2 µs per transfer on the busy machine, which is one core per node at the target. About a third
is JSON, with no function above 7%. A writer for results without serde could save about a tenth, and was not built, since
it would state the format twice. A batch's latency is that of its slowest credit.
