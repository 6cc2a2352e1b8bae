# Overload at the HTTP edge

[client-turns.md](client-turns.md) has since replaced the sampling of the delay and the limits on the usual load.

## Problem

Admission by delay protected only the shards' transfer queues. A storm of reads saturated the client threads before any of it applied, so it delayed every token's payments.
Clients that resent large batches without waiting kept a cluster overloaded for good. Two tests recorded that as known issues.

## Small requests

`LoadShedder` has no I/O. Its tests model one thread that serves 25,000 requests/s or refuses 100,000, and replicas with a queue of their own.
One token sends 3,000 writes/s and 9,000 reads/s. The table has the share of those reads that is answered within 100 ms, over 120 s of a storm on another token.

| Storm | Equal rates per token, by the thread's delay | Usual rates first, with the reads' latency | With the fixes below, and halving the excess (chosen) |
|---|---|---|---|
| 15,000/s, five times the status reads | 95.8% | over 99% | 100% |
| 30,000/s | 77.3% | over 99% | 99.99% |
| 45,000/s, whose refusals alone take 45% of the thread | 54.2% | 96.9% | 99.4% |
| 15,000/s, on replicas that serve 12,500/s | 0.1% | over 99% | 99.7% |
| The same with a round trip of 40 ms | 0.05% | 87.9% | 99.2% |

- **Equal rates are not enough.** The paying token is itself a heavy reader, so each decrease of a common limit cuts into it. What tells the storm apart is that it is new.
- **The thread's delay misses a queue in the replicas.** Latency shows it, but it also shows a slow disk or a distant region, where a refusal helps nobody.
  So latency limits only what exceeds a token's usual rate. A storm that grows over minutes becomes usual, and then only the thread's delay limits it.
- **The first version learned the storm's latency as usual,** since under a limit it could only move up. It rose from 41 to 53 ms in two minutes.
- **A limit that rises until the delay reaches its threshold overshoots:** by about half in a storm of writes, after which 14% of the other token's writes were late. It now stops rising when the delay grows, and 0.1% are late.
- **Slow reads at first blocked every increase,** so a limit from a short stall lasted as long as a slow replica did: 33% of the usual reads were served. They now block only the excess.
- **One quiet interval lifted every limit,** and a thread forgot its usual rates after 1 s without requests, which an ejection by a load balancer causes. A storm with pauses then left 86% on time.
  Limits now end after 2 s of quiet, and a usual rate grows by at most a quarter per second.

Not built: a limit on open reads per token, since reads that wait for a dead shard would fill it.

## False alarms

On the idle 32-core machine, the shedder refused half of the reads of a plain payday at `--scale 1` for the whole run, with five cores idle. A refused read misses both deadlines, and only 0.1% may miss the second.

| Cause | Fix |
|---|---|
| The load began in one step, so all of it was an excess. A token over its limit never learns a usual rate, each delay over 10 ms halved the limit, and noise of 1 ms blocked most increases | A sole token has no excess, since refusing it favors nobody |
| A token's writes counted as another flow, so its slow reads were refused to protect them. The replicas serve writes first anyway | Slow reads count only with a second reader |
| A thread that waits for a core on a busy machine often has a delay of 10 ms, and a stall fills a whole interval with one sample | The usual reads yield only after two intervals over 40 ms |

The higher threshold let a storm of writes build a queue of seconds in the model, and the other token's writes fell from 99% to 85% on time. An interval is at least as long as the delay, so steps of 20% fell behind.
A long queue that grows now takes four steps per interval.

A connection whose read was refused is not read for the next 40 ms, so that the refusals of HTTP/2 share their system calls, and those of HTTP/1.1 have a bounded rate. Delaying the refusal itself
would have made clients time out and resend.

## Large batches

`BatchGate` kept 16 batches of a token open, because abandoned batches may only be waiting for a dead shard. A node that could not answer 16 within the timeout never recovered.
The thread's delay tells the two cases apart, so with a standing queue the limit may fall to one.

A client that gets `overloaded` and resends at once abandons nothing, so the gate ignored it. A mostly shed batch now counts as wasted, again only with a standing queue:
otherwise one hot shard would throttle the token's batches to all others. The gate moved into `bursa-gateway`, and the simulator runs it in front of the real admission control.
A surge of 250 batches then drains, where without the gate more than 250 are unsettled after 30 s.

## HTTP/2

The `h2` library closes a connection after 20 streams that were reset before the server accepted them. Clients that time out during a stall can cause that, and would then all need TLS handshakes. The limit is now the stream limit.
A connection could also hold 256 heads of 32 KiB that no budget covered, so heads over 2 KiB are charged.

## On real nodes

Three nodes on three cores with one client thread each, HTTP/2, the dev profile, data in memory, and `interactive-payday.toml` shortened to 15 or 22 s. One run each, without a violation.
The machine's load average was 260 to 330, so the nodes got about half of their cores, and **the runs cannot show the workload's limits:** at 1,000 transfers/s without any overload, only 46% of the reads were on time.

| Load | Result |
|---|---|
| 1,000 transfers/s, and a storm of 24,000 status reads/s | 81% of the storm and 0.1% of the other reads were not answered. Every transfer was credited. 20% of the reads were on time |
| Three times 3,000 transfers/s, lasting | Every transfer was credited, payroll with a median of 0.8 to 1.1 s. 62% of the reads were not answered |
| Three times 2,000 transfers/s for 10 s | Every transfer was credited, and the backlog was gone 7 s after the surge |
| Five times 4,000 transfers/s, lasting: about 40,000 requests/s | **Under 3% were answered within 2 s, and payroll starved** |

In the last run, refusing every request would by itself have taken more CPU than the nodes had. The likely cause of the collapse is that an admitted request passes the thread's run queue several times,
each behind thousands of new streams, so it outlasts its client's timeout. Reading fewer bytes per connection and turn would shorten that queue. It was not tried.

With eight client threads per node on the same three cores, only 21% of that storm was refused, since each thread admits 1,280 reads/s of any token.

One later pair of runs at 1,000 transfers/s, at a load average of 160 to 190, had a control that held every limit. Beside a storm of 24,000 statements/s, every transfer and other read was answered and 73% of the storm was not,
but **only 76% of the transfers and 50% of the reads were on time.** That storm is 40 times the usual statements, where the goal names five times.

## On the idle machine

The overlays at `--scale 0.5` on `b1037e09`, [shortened](http-stack.md#problem) to 15 s of storm, or 15 s after the surge. One run each, without a violation.

| Overlay, HTTP | Sustained | Credits, reads on time | Notes |
|---|---|---|---|
| Surge, 2 | Yes | 100%, 100% | Every transfer of the surge was credited, payroll too. Reads were on time from 3 s after it |
| Surge, 1.1 | Yes | 100%, 100% | The same, from 4 s after it. No read was refused, since the connections bound the load |
| Status storm, 2 | **No** | 99.97%, 97.1% | 62% of the storm was answered |
| Statement storm, 2 | **No** | 99.91%, 95.1% | 37% of the storm was answered |

In the storms, the other token's reads had a p50 of 30 ms and a p99 of 125 to 155. The threads waited for cores, which the lowest delay of an interval does not show, and reads counted as slow only when
most were. One in eight now suffices. That was not measured on the idle machine.

## The floor of a storm

Each token kept 1,280 reads/s on each thread. Six nodes have 24 threads, so a storm kept 30,000 statements/s, which is more than the 22,500 of the load that it disturbs.
A token that offers more than that floor can now fall to 160/s. In the model, with replicas that the usual reads fill to 90%, those went from 0% to 100% on time.

Real nodes ran 37,500 transfers/s beside 112,500 reads/s for 20 s, one run per row. The last column is the time for which the host withheld the machine's 32 CPUs.

| Storm | Floor | Credits, reads on time | Storm answered | Generator's lag, ms | Withheld, s |
|---|---|---|---|---|---|
| Statements, 20 million prefilled | 1,280 | 98.3%, 95.6% | 43% | 426 | 105 |
| Statements, 8 million | 1,280 | 99.3%, 94.7% | 73% | 244 | 22 |
| | 160 | 99.7%, 97.9% | 54% | 280 | 10 |
| | 160, and a margin of 15 ms | 96.9%, 93.6% | 8% | 606 | 28 |
| Statuses | 1,280 | 99.98%, 98.6% | 95% | 158 | 46 |
| | 160 | 90.8%, 84.6% | 10% | 567 | 211 |

**None of these holds the limits, and they do not separate the floors.** The generator, which shares the machine, was itself late by more than the reads' deadline in each.
With the shorter margin, a third of some seconds' reads were late while 98% of the storm was refused, so no shedder could have helped then. That margin was not kept.

On `6731f75a`, the threefold surge at that rate was sustained with 100% on time. A lasting load of 225,000 transfers/s had no election, and every transfer was credited: 82% and 97%
of the two payroll streams within 1 s, while 70% of the reads were refused.

## Idle connections that send pings

A closing connection was dropped once it had moved no byte for 60 s. An HTTP/2 client that sent pings and did not acknowledge the server's stayed for good. It now needs 8 KiB in that time,
and such a client was dropped after 180 s. hyper's keep-alive would do the same, but it takes a lock and reads the clock for each request.

## Details as of `6731f75a`

### At the HTTP edge

Each client thread samples its queueing delay every 10 ms, and takes the lowest of each 50 ms. It also keeps each token's usual rate of
reads and of writes, averaged over about 4 s. Under overload it answers 503, in this order:

| Refused | When |
|---|---|
| Reads beyond 1.5 times their token's usual rate, down to equal rates, the busiest token first | Several tokens read, and the delay is over 10 ms or over an eighth of the reads take 25 ms longer than usual |
| The other reads, in proportion to the usual rates | The delay is over 40 ms twice in a row, and is not falling |
| Batches of transfers or holds under 16 KiB, in the same two steps | The delay is still over 60 ms |

Reads here are those of a balance, a status or a statement page. Each token keeps 1,280 reads and as many writes per second and thread.
A connection is not read for 40 ms after a refused read. Slow replicas alone never cause a refusal of the usual load. Give a reporting job its own token, so that its reads yield first.

Larger batches, such as payroll, are never refused by delay. Once a token's clients abandon them, or they are shed while their thread has a delay over 10 ms,
the node limits how many of that token's are open: to 16 or more, and on such a thread to 1 or more. The others wait unread, newest first, and get a 503 after 1 s.
The limit ends 2 s after its last cause, once no batch waits. A request ends when its client disconnects or resets its stream.
