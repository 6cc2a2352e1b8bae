# Turns by token, and queues that are bounded by time

This replaces the delay sampling and the limits on the usual load of [edge-overload.md](edge-overload.md).

## Problem

At 1,000,000 transfers/s on 32 machines, payroll got 21% through, latencies rose to tens of seconds, and the killed node did not get ready. One machine shows two causes.

- **With many connections,** all of them stood in the runtime's one queue. Each step of an admitted request waited behind all new input, so requests timed out and were resent.
  A token also got time by its connection count.
- **With few, nothing was shed.** At full size a client thread has about five busy connections. Their limit of 256 streams keeps the queue in the client, where the node measures no delay.

That the second explains the full-size run is inferred from those counts, and was not measured there. Two machines also send and lead all payroll in that run, so they are overloaded first.

## Method

One shared 32-core machine. Three nodes share four cores, with one client thread each, and the generator has eight others. The workload is `interactive-payday.toml` with 400,000 accounts,
no prefill and 192 connections. The nodes sustain about 30,000 transfers/s: 99.0% of the reads were on time at that rate, and 96.7% at 36,000. Builds and tests ran beside every measurement, at a
load average of 25 to 150. **Each row is one run,** and none had a violation. "Before" is `764e4b9e`.

## Design

| Part | Reason |
|---|---|
| A busy thread polls one client connection per pass through its queue, and its sockets every 4 ms of turns | Admitted work and the peers' sessions never wait behind more than that. A thread that keeps up queues nothing |
| The token whose turns took the least time goes next | Time is the resource. It covers HTTP, the binary protocol and handshakes with no cost model |
| A token far above its usual rate is charged four times | With equal shares, the model had 97.4% of the reads on time for a token that needs 48% of the thread. It now has over 99% at 72% |
| A connection with a large batch waits in a second queue of its token | A batch takes four or more turns, and would time out first |
| A read is refused if it is late, once most have been for 500 ms | That holds the wait at its threshold with no estimate of the capacity, and ends with the overload. A stall drains sooner |
| A read is also late on a connection with 192 streams open, if its token writes | It is the only sign of a queue in the client. A client that only reads fills its streams on purpose |
| Or if seven eighths of the recent ones took 250 ms | The queue is then in the replicas. A dead shard delays fewer. Only the model tests this |
| Small writes are shed only after 300 ms, and get `overloaded` rows | Clients resend them, and three refusals cost as much as one answer. After a 503 the outcome is in doubt, so they could never give up |
| A refusal completes in its connection's turn | It needs no task, and frees its stream a round earlier |
| `BatchGate` doubles its limit once no batch was wasted for 1 s | At one per 16 answers, a limit of 1 lasted for minutes. This came from reading the code |

The limit on a token's excess stays, since no turn protects the replicas or the other threads. It now needs another token that is slow, and more than four intervals of usual load, which a stall does not bring.

## What each step gained

Twice 30,000 transfers/s for 14 s, and then 30,000 again. "After" begins 5 s after the overload. The first two new builds still paced their connections.

| Build | Connections | Credited in the overload, per second | Single payments on time after |
|---|---|---|---|
| Before | 192 | 17,000 to 50,000 | 2% |
| Turns and limits by time, **with 1,024 streams** and writes shed at 100 ms | 192 | **0 to 31,000** | 0% |
| 256 streams, writes at 300 ms, the batches' queue, inline refusals | 192 | 46,000 to 80,000 after the first second | 100% |
| Before | 24 | 15,000 to 41,000 | 0% |
| The same as the third row, counting the streams that have tasks | 24 | 23,000 to 39,000 | 0% |
| Counting also those whose responses are unsent (chosen) | 24 | 43,000 to 66,000 | 54%, while the host withheld two cores |

The four changes of the third row were not measured apart.

## Results

Twice 30,000 transfers/s for 30 s. The rates leave out the first 3 s, and payments count as credited up to 3 s after the run. The new build also has that day's changes to the pacer, the polls and the routes.

| Build | Connections | Credited per second | Payroll, single payments credited | Payroll within 1 s | Reads answered | After: payments, reads on time |
|---|---|---|---|---|---|---|
| Before | 192 | 34,000 to 50,000 | 94%, 91% | 21% | 79%, with a p50 of 4 s | 2.9%, 0.1% |
| Before, on a quieter machine | 192 | 44,000 to 59,000 | 99.7%, 99.1% | 16% | 98%, with a p50 of 1.8 s | 2.9%, 0% |
| New | 192 | 50,000 to 67,000 | 100%, 100% | 99.6% | **6%** | 100%, 99.9% |
| New, on the quieter machine | 192 | 56,000 to 69,000 | 100%, 100% | 100% | 38% | 100%, 100% |
| New | 24 | 49,000 to 65,000 | 100%, 100% | 100% | **20%** | 100%, 100% |
| New, one node of three down for 10 s | 48 | 35,000 to 60,000 | 100%, 99% | 22% | 6% | **30%, 24%** |

The restarted node was ready after 1.3 s, and after 0.7 and 0.9 s in two shorter runs.

| Other load | Result |
|---|---|
| Five times the status reads on another token, beside 25,000 transfers/s | 98.5% of the other reads on time, against 46.7% before. 2% of the storm is answered |
| The same with statements | 98.5%. In two earlier runs on a busier machine 79% and 55%, against 45% before |
| The status storm beside 15,000 and 20,000 transfers/s | 100% with 56% of the storm answered; 87% while the host withheld two cores |
| A jump from 25,000 to 100,000 transfers/s for 10 s | 44,000 to 72,000 credited per second, and all in the end. **The backlog lasted over 12 s** |
| HTTP/1.1, twice 20,000/s for 12 s, 12,000 connections | All credited, but **37% on time after** |
| The same with 4,096 connections | **Almost nothing is shed,** since the wait stays below 40 ms. 0% on time after |

The scheduler and the shedder have about 1% of a client thread's samples at the sustained rate, including every read of the clock.

## What failed

- **More streams, so that the node would see the queue.** 64 connections of 1,024 streams are a round of over 1 s. Everything timed out, and the resends kept it so. The stream limit is the only
  backpressure that keeps a request unsent, and `h2` cannot change it on an open connection.
- **A longer pause of a storm's connections, and shorter rounds during a storm.** With 400 ms, with shorter rounds, and with both at 800 ms, 81%, 70% and 80% of the other reads were on time, against 98.5%.
  That may be noise, but it shows no gain.

## What stands in the way

**A refusal costs about 11 µs, a third of an answer.** Three threads that refused 170,000 reads/s took 2.5 cores, of which an estimated 0.6 served other requests, with a flat profile of `h2`, hyper, TLS and the kernel. At twice the sustained rate,
the refusals and the writes fill the thread, which leaves the reads little. Beyond that, the excess queues in the client. A much cheaper refusal needs a filter of frames in front of `h2`, with its own HPACK state.

- A node that takes its full load in its first second can have a standing queue, and then refuses some reads: 3% of those of the first 5 s, in one run.
- A shard's admission and the core's queue of reads are still shared by connection.
- A lasting overload of the links still starves a payroll shard, and nothing new was tried. The client's least window and the shard's least queue are each seconds of such a link, so both must probably shrink.
