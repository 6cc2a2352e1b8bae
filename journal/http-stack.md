# The HTTP stack

## Problem

The interactive payday has about 2.4 requests per transfer, so 200,000 transfers/s leave 66 µs per request on 32 cores, for the generator and six nodes together. `c5710b13` needed 86 µs in the nodes
and about 50 in the generator, and at `--scale 1` it refused half of the reads while five cores were idle.

All runs below are of release builds on an otherwise idle virtual machine with 32 cores, once each, and none had a violation. They use a shortened copy of the workload: 15 s without the kill or 33 s with it,
and 12 million prefilled transfers. Cores were sampled from `/proc` for 5 s.

## Where the time went

Samples of the client threads at `--scale 1.5`, by the crate of the running function:

| Share, % | Kernel | `h2`, hyper, `http`, `bytes` | tokio, futures | Allocator, `memmove` | TLS | Bursa |
|---|---|---|---|---|---|---|
| HTTP/2 | 22 | 26 | 10 | 15 | 4 | 10 |
| HTTP/1.1 | 36 | 10 | 11 | 11 | 8 | 11 |

No function had 7%. A thread has about 1,000 open requests, whose state does not fit its cache, so the cost is in cache misses that are spread over every layer.

The kernel's part is a floor. A write to a loopback socket also runs the receiver's TCP stack, and the two ends together took 22 µs per request with HTTP/2. With HTTP/1.1 they took 35 to 38 µs, at
2.7 to 3.4 segments per request, since a connection that is used every 50 ms acknowledges separately. At `--scale 2` that alone is 17 cores.

## An own stack, which was removed

`d68e5ca2` has an HTTP/2 and HPACK implementation without I/O (`crates/http2`) for both ends, whose connection task polls its handlers itself. It also serves the four frequent requests of HTTP/1.1
with `httparse`, and moves a connection to hyper at its first other request. It passed the tests of limits and isolation.

| Build | HTTP, scale | Client threads: user, kernel cores | Generator, µs per request | Reads refused | Reads on time |
|---|---|---|---|---|---|
| hyper and `h2` in the nodes, own client (`a889715f`) | 2, 1.0 | 11.9, 3.8 | 23 | 45% | 49% |
| | 2, 1.5 | 13.9, 3.8 | 18 | 80% | 8% |
| | 1.1, 1.0 | 10.3, 5.4 | 26 | 55% | 40% |
| Own stack and the changes below (`37be8709`), three client threads per node | 2, 1.5 | 8.7, 3.4 | 22 | 1.5% | 94% |
| | 2, 2.0, without the kill | 9.3, 3.3 | 19 | 27% | 26% |
| | 1.1, 1.0 | 7.3, 4.9 | 30 | 0.4% | 96% |
| | 1.1, 1.25, without the kill | 8.0, 5.5 | 26 | 1.2% | 86% |

The later rows have 800,000 accounts instead of 4 million, so that statements are as long as in the full workload.

It about halved a client thread's user time with HTTP/2, and still sustained none of these rates. **It was removed:** 1,700 lines that parse the internet's input are a poor trade for a ledger,
and two HTTP/1.1 servers have to agree on every ambiguous request. The generator went back to `h2` as well.

## What stayed

| Change | Reason |
|---|---|
| The generator is one `mio` loop per thread. It polls `h2` on buffers in memory | It had a task, a timer and a boxed socket per request. With HTTP/1.1 it fell from 46 to 48 µs per request to 26 to 30 |
| A clone of `Client` changes one reference count of its own thread, and each thread has a copy of the cluster map | A request changed about 20 counts and locks that all threads share |
| The token is checked, and the request's head freed, before the handler's future is created. Rare branches are boxed | An `async fn` stores its arguments twice, and every wrapper held the whole request |
| A single transfer bypasses the client's window | It took five shared locks, a map of batches and a set of futures. The edge and the leader still admit it |
| Ordinary statement lines are written without serde. A test compares the two | serde took 5% of a client thread with short statements |
| A connection's eviction, shutdown and idle timer are polled only after they wake it | They took shared locks for each request |
| hyper has no timers, and release builds have no trace spans | One idle timer per connection covers both protocols |
| A socket reads ahead only during a large upload, and writes a single record with `send` | The buffer of 17 KiB was always cold, and `writev` passes the file system's layers |
| 32 TLS handshakes per thread instead of 4 | A returning node took 2,730 connections at about 1,200/s, and 53% of all reads were late in that second |
| The shedder's limits | [Edge overload](edge-overload.md#false-alarms) |

They were not timed one by one, since a build and a run on the idle machine took minutes, and the other machine had a load average of 40 to 70.

## The rate with the libraries

`b1037e09`, with the kill and 800,000 accounts. Its threads polled their sockets every 3 ms with HTTP/2 and every 2 ms with HTTP/1.1, and the generator woke every 2 ms and 1 ms. The defaults
that followed are 2.5 ms under load and 1 ms. Latencies are the bystanders' p50/p99 in ms.

| HTTP, scale | Sustained | Credits, reads on time | Credits | Balances | Cores: client threads, generator, core threads, idle | Node, generator µs per request |
|---|---|---|---|---|---|---|
| 2, 0.75 | Yes | 100%, 99.91% | 38/97 | 22/52 | 12.3, 7.4, 3.7, 7.0 | 97, 41 |
| 1.1, 0.75 | Yes | 100%, 99.95% | 29/82 | 15/43 | 12.2, 6.2, 3.7, 8.0 | 96, 35 |
| 2, 1.0 | No | 98.8%, 88.1% | 60/190 | 34/121 | 13.1, 8.6, 3.4, 4.9 | 76, 36 |
| The same with fewer threads | No | 99.8%, 98.0% | 48/145 | 30/135 | 12.8, 8.7, 3.5, 5.1 | 74, 36 |
| 1.1, 1.0 | No | 56%, 71% | 175/1,139 | 45/311 | 14.1, 7.2, 3.4, 4.6 | 81, 31 |
| The same with fewer threads | No | 43%, 49% | 360/2,073 | 63/610 | 14.3, 7.3, 3.4, 4.4 | 81, 31 |

"Fewer threads" is 3 client threads per node instead of 4, 12 in the generator instead of 16, and scan threads at normal priority. It helped one protocol and hurt the other, so the defaults stayed.

- **The machine is full at about 27 busy cores.** From there on, threads waited for a core for 6 to 20 core-seconds per second while 4 or 5 cores were idle. Pinning threads was not tried.
- **HTTP/2 at 1.0** is late mostly in the 3 s after the node's return, and at the kill.
- **HTTP/1.1 at 1.0** does not recover from the kill within the run. Five nodes have 13,650 connections, which at 241,000 requests/s allow a mean latency of 57 ms, so a backlog drains slowly.
- **A lower priority costs statements their tail on a full machine:** a p99 of 279 ms against 121 for balances.

[Connection pacing](connection-pacing.md) continues, with pinning, another allocator and an executor for streams. A faster JSON parser in the generator (10% of its time) was not tried.
