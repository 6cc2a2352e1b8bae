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

## Throughput of the first version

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

## Single transfers

The first version missed 150,000/s in most runs. Much of that was the machine: with no other process running, the unchanged
code made 169k and 170k, and beside a build 115k. Each run below therefore recorded other processes' CPU time and steal time.
The host matters too. The load program's own cost, for identical work, moved between 17 and 30 µs per request.

A transfer took 81 µs on client threads, 13 on the core thread, 10 on the peer thread, 5 on the WAL thread and 23 in the load
program, so 32 cores allow 240,000/s. Two causes stood out:

- Six nodes ran 48 client threads, which waited 43 µs per transfer on run queues.
- Socket writes were 31 to 35% of those threads, about twice what the load program pays for its one write. A handler wakes
  the task that writes to the leader, and tokio runs a woken task next, so it rarely finds a second request to merge.

### Each change by itself

Whole runs were too noisy for effects of a few percent: two randomized series of 44 and 49 runs had standard errors of 6 to
11% in the rate. What worked was to give each of the six nodes its own random switches in the same run, and to regress on the
differences between nodes (40 runs, 4,096 connections, 3 client threads). It cannot see what a switch saves on other nodes.

| Change | The node's rate, ±0.4% | Its client CPU per transfer, ±1.1% | Kept |
|---|---|---|---|
| `oneshot` instead of `mpsc` for responses | +1.8% | -1.3% | yes |
| Call the transfer handler without axum's router | +1.1% | -4.1% | yes |
| At least 0.5 ms between writes to a leader | -1.6% | -4.4% | as a token bucket |
| Yield before each write to a leader | +0.2% | -1.0% | no |
| One buffer instead of `writev` for HTTP responses | +0.2% | +0.1% | no |
| HTTP connections on three more single-threaded runtimes | -4.9% | +3.1% | no |
| No shutdown signal per connection | -0.3% | -2.4% | no |
| No detection of a closed connection during a request | +0.3% | -1.6% | no |
| No timeout for the request head | +0.2% | -1.8% | no |
| No leader watch and stall timer per attempt | +0.2% | -1.1% | no |

The last four remove a guard, and were run only to bound what a cheaper guard could gain. These need whole runs:

| Change | Transfers/s, without and with | Client µs, without and with | Kept |
|---|---|---|---|
| 3 client threads instead of 8, on the old code | 154k, 145k, 129k; 172k, 158k, 123k | 92, 94, 97; 81, 85, 95 | yes |
| Token bucket of 0.5 ms (the 3 undisturbed pairs of 8) | 198k, 197k, 171k; 190k, 188k, 188k | 73, 72, 75; 71, 67, 67 | yes |
| The three code changes, at 8 threads | 154k, 145k, 129k; 163k, 155k, 112k | 92, 94, 97; 78, 81, 94 | |
| The three code changes, at 3 threads | 172k, 158k, 123k; 177k, 181k, 141k | 81, 85, 95; 69, 68, 77 | yes |
| 10 threads instead of 6 in the load program | 177k, 181k, 141k; 175k, 141k, 170k | | no |

Every figure of 141k or less in this table had over 3 cores of steal time. The token bucket saves CPU, but a gain in rate is
not shown. It replaced the fixed gap, which would also delay the second write of a lone batch. Intervals of 0.25 and 1 ms made
172k and 189k in one undisturbed run each, and 1 ms made 53k instead of 57k at 512 connections. Inconclusive, from one or two
runs each: 1, 2 and 4 client threads (80k, 150k, 114k to 123k, most beside other load), a yield before the leader writes replies
(156k), and nice 10 for 8 client threads (178k and 217k against 155k and 146k). The last deserves more runs, but it would also
put clients behind every other process.

### Old and new, alternately

| Batch | Connections | Old, transfers/s | New, transfers/s |
|---|---|---|---|
| 1 | 4,096 | 158k, 160k, 150k | 194k, 193k, 156k |
| 1 | 4,096, a slower host | 154k, 145k, 129k | 177k, 181k, **141k** |
| 1 | 4,096, a faster host | 221k, 217k, 217k | 271k, 221k and 173k (other processes took 8 and 14 cores) |
| 1 | 4,096, for 20 s | 175k | 198k |
| 1 | 512 | 49.5k, 52.6k, 52.9k | 55.3k, 53.2k, 52.9k |
| 1 | 64 | 10.1k, 9.6k, 10.2k | 9.8k, 10.6k, 10.5k |
| 1 | 1 (p50) | 3.6, 3.4, 3.6 ms | 3.5, 3.5, 3.3 ms |
| 1,000 | 192 | 2,220k, 2,368k, 2,146k | 2,260k, 2,092k, 2,188k |
| 1,000 | 192, a faster host | 2,910k, 3,279k, 3,201k | 3,255k, 3,261k, 3,194k |
| 1,000 | 1 (p50) | 12.4, 11.1, 11.7 ms | 11.2, 11.4, 11.0 ms |

The binary protocol shares the client threads. Payday for 6 s at 2,400,000/s, with 1,000,000 accounts and no fault, credited
323k, 290k and 314k per CPU-second before, and 383k, 345k and 321k after.

Wrong guesses: the load program is not the limit, the core thread takes only a tenth of the CPU time, and a runtime per
thread loses. A transfer still takes about 66 µs on client threads. About 15 are the kernel's one read and one write, and 6
the allocator; no other part stands out. Up to 512 connections, commit latency sets the rate and most cores are idle.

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

## Refusals before the body

hyper closes a connection whose body is dropped unread, and the kernel resets it. Clients lost the status, and nginx disabled each node for 10 s.

| Option | Result |
|---|---|
| Read the body before the response | A stalled sender delays its own refusal, and a declared 4 GiB cannot be read |
| Always send `Connection: close`, and linger | Each 503 of an overload costs a TLS handshake |
| Answer at once, and discard the rest in the background | Chosen. The connection stays usable |

Where the node must close, it says so, shuts down its side, and discards input until the client closes, for at most 30 s. It does not linger on other closes,
since idle connections would delay every shutdown. Through nginx, nine refused batches of 935 kB now all get 403, and the next read 200.

## Details as of `6731f75a`

### Conventions

- Requests need `Authorization: Bearer TOKEN`. Tokens explains the scopes.
- A later version may add fields to a response, and values to a `status`, `reason`, `kind`, `scope` or `health`. Accept both.
- Every route refuses a query parameter or a body field that it does not know, and one that is repeated, with 400.
- Bodies are JSON objects in UTF-8, whatever their `Content-Type`. A route without a body also accepts `{}`.
- Amounts are in minor units. Responses use decimal strings; requests may use strings of digits or integers.
  A number with a decimal point is a 400, even `12.00`.
- Account ids are integers, and an account belongs to shard `id % shard_count`. The system accounts
  also have names.
- Reads of accounts, transfers, statements, events and shards are linearizable per shard.
- A node retries internally for up to 10 s, so set the HTTP client's timeout above that.

| Limit | Value | Beyond it |
|---|---|---|
| Transfers, holds or external ids per request | 16,384 | 400 |
| Request body | 4 MiB, received within 30 s | 413, 408 |
| Request line and headers | 32 KiB; 64 KiB above 2,048 shards | 431 |
| Open streams of an HTTP/2 connection | 256 | The client waits, or the stream is refused |
| Unread request bodies of an HTTP/2 connection | 512 KiB, and 128 KiB per stream | Flow control stops the client |
| Streams that are reset before the node has started them | 256 at once | The connection is closed |
| Memory for the requests in progress on a node | 192 MiB | A large request waits 3 s, then 503 |
| Memory for the pages in progress on a node | 192 MiB | A large page waits 30 s, then 503 |
| `limit` of a page | 1 to 65,536; default 1,000 | 400 |
| `wait_ms` | 0 to 60,000 | 400 |
| Requests with `wait_ms` that are open on a node | 4,096, and 1,024 per token | 503 |
| `external_id` | 1 to 128 bytes | 400 |
| `reference` | 64 bytes | 400 |
| `legs`, `postings` | 1 to 16 | 400 |
| Payers named in one transaction | 64 | 400 |

### Errors

An error is an RFC 9457 document of type `application/problem+json`. `field` names the parameter, header or
body field at fault, or is `body`, `query` or `path` if the fault is in the whole.

```json
{"type": "about:blank", "title": "Bad Request", "status": 400, "field": "transfers[1].to",
 "detail": "transfers[1].to: required unless there are legs"}
```

| Status | Meaning |
|---|---|
| 400 | The request is malformed. One malformed transfer refuses its whole batch. |
| 401, 403 | The token is missing, unknown or revoked; it lacks the scope or the account. |
| 404, 405 | No such route, account, transfer, shard or token; the route lacks this method. |
| 409 | A precondition does not hold, or the request contradicts an earlier one. |
| 408, 413 | The body is too slow; too large. |
| 503 | No leader answered in time, the node is overloaded, or a refusal followed an attempt that may have taken effect. Carries `Retry-After`. |

A request that got a 4xx changed nothing, except for a cancel that names a payee and a bulk creation. After a 5xx or a broken connection it may have taken effect: resend
it unchanged, to any node. A well-formed transfer that fails is not an HTTP error, but a result with status 200.

An error can precede the end of the request's body. The node then discards the rest for up to 30 s, and keeps the connection. After a 408, a 413, or an error for a
request with `Expect`, it sends `Connection: close`, and discards input before it closes, so that the client can read the status.

A 4xx covers only its own request: an earlier one that got no answer may have taken effect, or still may. If a token is revoked while
its request is open, the transfers keep their known results and the others are `unknown`.

A 401 holds on every node. A node that does not know a token asks shard 0 first, and answers 503 if that takes over 3 s.
