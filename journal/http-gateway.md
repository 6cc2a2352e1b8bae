# The HTTP gateway

## Problem

Any node must answer any JSON request. The targets, on six nodes of one 32-core machine, are 1,000,000 transfers/s in
batches of 1,000 and 150,000/s at one transfer per request. Errors must name the field, and the dashboard and the metrics
must not slow transfers.

## Design

The handlers call the same `Client` that outside Rust programs use, so routing and resends are written once.

- There is no middleware. Authorization is an extractor: one SHA-256 and a scan of the tokens.
- A body is parsed straight into fixed-size structs. Path tracking allocates per key, so only a failed parse is repeated
  with it, to name the field. Unknown fields are errors, so deep nesting fails at its first level.
- Metrics are derived from status reports at scrape time. Latency is recorded at the leaders and not in the handlers,
  because most load arrives through the binary protocol.
- Cluster polls and audits are shared by all viewers, and run only on request.

## Throughput

`crates/api/examples/http_load.rs`: closed loop, 4 s, 64 shards, 1,000,000 log-uniform accounts, unique ids, every result
and every final balance checked. The machine was shared (load average 30 to 95), and that dominates the spread.

| Batch | Connections | Transfers/s, every run of the default configuration |
|---|---|---|
| 1,000 | 96 | 903k, 940k |
| 1,000 | 192 | 1,558k (under perf), 2,032k, 2,014k, 2,493k, 2,427k |
| 1,000 | 384 | 2,090k |
| 1 | 96 | 17k |
| 1 | 1,536 | 68k, 73k |
| 1 | 4,096 | 97k, 103k, 108k (under perf), 259k, 133k, 128k, 119k, 160k, 124k, 143k, 120k, 126k, 126k, 126k (under perf), 198k, 184k, 128k |
| 1 | 6,144 | 279k (under perf) |
| 1 | 12,288 | 194k |

Batches meet their target from 192 connections; with 96, latency limits the closed loop. Single transfers met theirs in 4 of 17 runs at 4,096 connections, with a median of
126k. In the slow runs the nodes' threads ran for about 52 s and waited on the run queue for about 79 s, so they had 13 of the
32 cores. No run had the machine to itself.

A single transfer costs 50 to 90 µs on the nodes' client threads, typically 68. `GET /healthz` under wrk costs 21 µs, which
is the floor for this kernel and HTTP stack. The profile of those threads is 48% kernel (`writev` 36%, futex 9%), 13%
tokio, 13% allocator, 9% hyper and axum, 4% `bursa_client` and 3% handlers with JSON. So a faster JSON library could gain
3% at most, and none was tried.

Tried, alternately, at 4,096 connections:

| Change | Transfers/s | Client-thread µs per transfer | Kept |
|---|---|---|---|
| 8 client threads per node (default) | 160k, 124k, 143k | 64, 66, 65 | yes |
| 3 client threads | 105k, 145k, 143k | 64, 61, 61 | no |
| Forward each request at once (default) | 198k, 184k, 128k | 68, 69, 68 | yes |
| Yield before each write to the leader | 162k, 142k, 117k | 62, 61, 68 | no |
| At least 0.5 ms between writes to a leader | 140k, 120k, 125k | 59, 64, 64 | no |

The guess was that one small write per forwarded request explained the gap to the floor. Batching those writes saves under
10% of the CPU and lowers the rate, so it does not. Merging requests per shard was not built: at 150,000/s a gateway sees 0.4
transfers per shard per millisecond, so it would need to add 10 ms or more to merge much. The largest single function
outside the kernel takes 5%.

## Each feature, through JSON and Python

`python/benchmark.py`: median (maximum) of 9 calls, with 1,000,000 transfers into the account whose statement is read.
The JSON column excludes encoding and decoding on the caller's side. This is before the change described below.

| Feature | JSON, ms | Python, ms |
|---|---|---|
| Construct 16,384 transfers |  | 60.4 (90.5) |
| Transfer, 1 | 4.4 (11.0) | 5.0 (10.4) |
| Create accounts, 1 | 5.9 (9.5) | 8.8 (11.7) |
| Find accounts, 1 | 4.3 (5.3) | 4.6 (15.3) |
| Statement page, 1 | 11.0 (18.9) | 7.4 (21.3) |
| Events page, 1 | 6.9 (9.1) | 6.8 (12.6) |
| Transfer, 1,000 | 12.3 (22.8) | 13.8 (19.0) |
| Create accounts, 1,000 | 9.2 (24.2) | 9.4 (20.2) |
| Find accounts, 1,000 | 8.6 (17.1) | 12.1 (17.8) |
| Statement page, 1,000 | 10.8 (31.1) | 6.0 (8.5) |
| Events page, 1,000 | 5.6 (11.4) | 8.8 (10.5) |
| Transfer, 16,384 | 30.1 (96.6) | 73.9 (141.3) |
| Create accounts, 16,384 | 28.8 (40.5) | 70.9 (120.1) |
| Find accounts, 16,384 | 20.4 (38.3) | 62.3 (106.3) |
| Statement page, 16,384 | 21.1 (52.5) | 62.2 (108.8) |
| Events page, 16,384 | 20.2 (24.5) | 45.5 (80.3) |
| Mint | 3.3 (7.6) | 7.2 (8.8) |
| Balance | 3.6 (7.2) | 5.6 (9.3) |
| Freeze | 3.3 (8.6) | 4.4 (7.9) |
| Look up | 4.1 (17.2) | 7.0 (12.6) |
| Trace | 5.1 (13.0) | 6.9 (8.6) |
| Quote | 8.6 (15.7) | 11.9 (25.2) |
| Audit | 16.6 (19.8) | 17.6 (24.8) |
| Whole statement, over 1,000,000 lines | 1440.1 (1990.7) | 5118.0 (5743.0) |

Small calls cost one commit in either column. The worst gap is large responses in Python, about three times JSON. A profile
put 46% of a statement in decoding and 28% in waiting for the node.

| Python models | Decode 16,384 lines, ms | Read 1,000,000 lines, s | Send 300,000 transfers, s |
|---|---|---|---|
| Tracked by the garbage collector | 22.8, 35.4, 26.7 | 3.99, 4.56, 4.40 | 2.00, 1.77, 1.78 |
| `gc=False` (kept) | 14.5, 22.1, 14.8 | 3.73, 3.70, 3.66 | 1.36, 1.71, 1.43 |

The gap is narrower and not closed: each line still becomes several Python objects. Prefetching the next page could hide the
28%, and was left out because it needs a thread.

## Dashboard at scale

On three real nodes with 1,024 shards, `/v1/status` is 224 kB and takes 29 ms, or 1.2 ms from the cache; `/metrics` takes
28 ms. With a mocked response for 1,000 nodes it is 415 kB, and the charts redraw in 12 to 17 ms. It has not run against 1,000
real nodes.

## Bugs found

| Bug | Found by |
|---|---|
| Histograms had no `+Inf` bucket. The code assumed that the encoder maps `f64::MAX` to it, but this version expects infinity. | Parsing `/metrics` with Prometheus's Python parser |
| The OpenAPI document called ids `int64`, which excludes the system accounts, and gave bulk external ids no length. | schemathesis |
| Concurrent pages and exports had no memory limit. | Reading the code |
| A cache test's load completed on any caller's second poll, so it could not show sharing. It now sleeps on a paused clock. | The test failed |

schemathesis runs without its check that all schema-valid input is accepted. That check reported cursors that no page had
issued, floats such as `204.0` as amounts and a token name in use, all of which are refused on purpose. The route that revokes
tokens is excluded too, because the run listed the tokens and revoked them.
