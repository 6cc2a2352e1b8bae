# The gateway of single requests

## Problem

A wallet backend sends one payment per HTTPS request, and three reads around it. In 0.3.0 every such request went through the batch client by itself: its own frame to the
shard's leader, on a multi-threaded runtime where the HTTP connection, the connection to the leader and the reply each woke another thread. The peer port's reactor, which runs on the
core thread, also polled the sockets of other nodes' gateways. There was no HTTP/2.

## The floor

`request_costs --generator-only` sends the interactive payday to a bare hyper server with TLS, which answers from constants. A quiet 32-core machine, release build, the medians of
three alternating runs, in µs of CPU per request:

| Requests/s | Protocol | Bare server | Generator (`9b88aa9`) | Generator that wakes every 0.5 ms (`7ce4e22`) |
|---|---|---|---|---|
| 241,000 | HTTP/2, 1,024 connections | 55 | 54 | 44 |
| 241,000 | HTTP/1.1, 16,384 connections | 47 | 50 | 36 |
| 483,000 | HTTP/2 | 39 | 36 | 35 |
| 483,000 | HTTP/1.1 | 30 | 33 | 29 |

200,000 transfers/s are 483,000 requests/s. At that rate the generator and a server that does nothing need 58 to 74 µs per request, which is 28 to 36 of the 32 cores. **So on this
machine, with hyper at both ends and each request on the next of many connections, that rate leaves nothing for the ledger.** The plan had assumed 8 to 17 µs for the bare server. The
profile of both ends is flat: 35% kernel, and no function above 3%.

The generator could look better by sending consecutive requests on one connection, which would then share system calls at both ends. That was not done, since it changes the workload.

## Design

| Choice | Reason | Rejected |
|---|---|---|
| One event loop per client thread, with its own connections to the other nodes. Sockets are registered again on the thread that serves them | A request wakes no other thread. With HTTP/2, a connection's streams share a lock | An earlier trial of separate runtimes lost 5% ([http-gateway](http-gateway.md)), but it left the connections to the leaders on the shared one |
| Small reads go in one `Reads` request per node, to the local replica if there is one | Half of the reads need no socket on six nodes, and a node confirms a batch with one round | One frame per read: each needs a reservation, a timer and a watch of the leader |
| Writes keep `Call` and `Attempts`, one request per shard | The rules of resends stay in one place. A thread sees 0.4 transfers per shard and flush at the target rate, so there is nothing to merge | A second implementation of resends |
| The flush delay is 25 µs per open request, from 1 to 5 ms | Open requests are rate times latency, so a few closed-loop clients are never delayed | A delay by rate: 16 clients that wait for each answer would trigger it, and lose about half of their throughput (estimated) |
| A thread with that delay also polls its sockets only twice per flush, and at most once per millisecond | The same change saves the generator 18 to 28% at half of its capacity | |
| Four routes skip the router. Any doubt about a request sends it through the router | Error messages are written once | |

A read that a replica refuses goes to the leader that it names, or to another replica, in the next batch. After three batches it takes the old path, which searches for the leader.
Sending it there at the first slow answer would turn an overload of the cheap path into a greater one of the expensive path.

These changes were not measured one by one: the machine's load was 60 to 300 while they were made. [Performance](../docs/performance.md) has their sum.

## What went wrong

- hyper-util's builder for both protocols has no `max_header_size`, and no timeout for the first bytes. The service checks the head's size, and an idle timer covers the rest.
- An HTTP/2 client can hold a response's memory by flow control while its socket never blocks. The stall timer now runs as long as a charged response exists.
- The first shedder raised the limit of reads again whenever refusing writes had drained the queue, so it admitted more reads than writes. Its test showed that. [Edge overload](edge-overload.md) continues.
