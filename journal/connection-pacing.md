# Pacing HTTP/2 connections and rounds

## Problem

At 100,000 transfers/s the interactive payday took 109 µs of CPU per request, 75 in the nodes and 34 in the generator, and the machine is full at 27 busy cores
([the HTTP stack](http-stack.md)). A profile of a client thread had 35% in the kernel, 28% in `h2` and 20% in Bursa, with no function of Bursa's above 1%. So no local fix is worth much.
But a connection gets a request only every 4 ms, and nearly each one had its own read, poll, TLS record and write, at both ends. The deadlines left room: a read's p99 was 39 ms of 100.

## Method

Release builds on an otherwise idle virtual machine with 32 cores, one run per row, with 400,000 accounts, 6 million prefilled transfers and 10 s of load, or 25 s with the kill. No run had a violation.
Cores are sampled from `/proc` for 4 s. **The host withheld up to 7 cores during a sample ("stolen").** That moves latency more than any change below, and it lowers the CPU time per request, since
threads that wait form larger batches. Differences under 5% mean nothing.

## What did not help

HTTP/2 at `--scale 1`, on `6731f75a` with one switch for each experiment. "Waiting" is the time of client and generator threads in run queues.

| Experiment | Client threads, generator: cores | Waiting | Idle | Stolen | Balances: p50/p99, ms |
|---|---|---|---|---|---|
| `SCHED_BATCH` for client and generator threads | 12.7, 8.2 | 12.9 | 5.5 | 0.1 | 38/136 |
| Each node on 4 cores of its own, the generator on 8 | 13.0, 7.8 | 14.3 | 4.4 | 2.5 | 288/1,007 |
| 18 client and 12 generator threads, each pinned to a core | 13.1, 9.0 | 3.0 | 3.7 | 2.9 | 49/169 |
| 12 client and 10 generator threads | 11.6, 8.8 | 0.3 | 5.5 | 0.8 | 47/168 |
| Flushes to peers every 10 ms instead of 5, and the generator wakes every 3 ms | 12.6, 8.2 | 9.2 | 5.7 | 0.4 | 39/102 |
| Socket polls every 5 ms instead of 2.5, that generator, and scans at normal priority | 12.9, 8.5 | 11.4 | 4.7 | 0.7 | 51/155 |

- **Pinning moves the wait** to the core threads, which then waited as long as they ran. The idle cores fit Linux's rule of not searching for an idle core above 85% utilization. That was not verified.
- **Twelve client threads never wait, but they are saturated,** and a killed node leaves ten.
- **A longer poll interval of the whole thread delays every hop,** and a read has up to five.

## What each change gained

Each row adds to the one above, with three client threads per node and a generator of 12 threads that wake every 2 ms.

| Change | Client threads: user, kernel cores | Generator | Core and WAL threads | Node µs per request | Stolen | Kept |
|---|---|---|---|---|---|---|
| None | 8.7, 2.8 | 7.5 | 3.4 | 70.2 | 4.0 | |
| All HTTP/2 connections of a thread are polled together, 10 ms after the first wake-up | 8.2, 2.2 | 7.1 | 3.5 | 64.5 | 4.8 | Changed |
| hyper's streams run in their connection's task, on `FuturesUnordered` | 8.4, 2.3 | 7.9 | 4.0 | 66.4 | 1.5 | No |
| Rounds of 20 ms, and rounds of reads of 8 ms instead of 4 | 8.2, 2.2 | 7.7 | 3.0 | 62.4 | 1.8 | The first |
| jemalloc, whose thread cache reuses the newest freed block | 8.4, 2.3 | 7.8 | 3.2 | 63.7 | 3.9 | No |

**Wrong guess: the allocator.** `malloc`, `free` and `memmove` had 13 to 19% of a client thread, and mimalloc's free lists walk through cold memory. jemalloc changed nothing with HTTP/1.1 either: 78.6 µs against 78.1.

**The first pacing cost 46 ms instead of 10.** At `--scale 1.15` with the kill it left 8.4 cores idle, but reads had a p50 of 68 ms and a p99 of 105. The likely cause is that the next interval began only
after the burst of all connections and a sleep, so the period was over 20 ms, and the peers' requests waited behind each burst.

## Design

The first four rows and the generator's 2 ms have since been [replaced](#waiting-only-when-cpu-time-is-short).

| Choice | Reason |
|---|---|
| Each connection has its own least interval between polls | No burst, and a quiet connection is read at once |
| 25 µs per open request of the thread beyond 200, up to 12 ms | As for [the flush](interactive-gateway.md#design), a few closed-loop clients are never delayed |
| The connection's task is delayed, not its bytes | No further buffer to account for, and reads are batched as well as writes |
| No pacing during a bulk transfer | A window of 128 KiB per two polls would limit an upload to 5 MB/s |
| A round lasts 1 ms per 1,000 reads/s of the node beyond 10,000, up to 20 ms | The rate of records cannot tell this load from the normal day, whose target is a p50 of 12 ms |
| The generator has at most 3 threads per 8 cores beside local nodes, and they wake every 2 ms | They waited for a core half as long or less. The wait counts as latency, as before |
| The generator flushes a connection once per iteration | A backlog drains with fewer writes. Connections are still used in turn, so a generator that keeps up sends one request per write |
| The background prefault has a low priority | It runs just as a returning node takes load. It was not measured by itself |

The cost is latency under load: a credit waits for two or three longer rounds, and an HTTP/2 response for its connection's next poll.

Not tried: link-time and profile-guided optimization, which would double the build time, and one write for several statements, since `h2` flushes after each body over 256 bytes.

## The rate in shortened runs

With the switches of the fourth row, 25 s of load and the kill. The host withheld nothing during these two runs. The first has the first pacing, and the second has four client threads per node.

| HTTP | Scale | Sustained | Credits: p50/p99, ms | Reads: p50/p99, ms | Reads on time | Node, generator µs per request | Idle cores |
|---|---|---|---|---|---|---|---|
| 2 | 1.15 | No | 116/177 | 68/105 | 97.9% | 52.8, 29.3 | 8.4 |
| 1.1 | 0.9 | Yes | 72/133 | 22/69 | 99.6% | 77.8, 30.0 | 8.3 |

Six runs of `4adfd180` at scales from 0.95 to 1.3, two of them at full size, had no violation and say nothing else: the host withheld 11 to 16 cores in each, and under 1% of the reads were on time.

## The rate at full size

`7adcc3c4` and 0.3.0 (`546154a`) in alternation on the same kind of machine, with the unchanged workload and the generator of `7adcc3c4`:

```sh
bursa bench workloads/interactive-payday.toml --scale SCALE --seed SEED --json
# For HTTP/1.1, add: --http-version 1.1 --connection-count 16384
# For 0.3.0, also add: --node-executable FILE
```

The rule was fixed beforehand: start at 1.0 for HTTP/2 and 0.9 for HTTP/1.1, and after a miss repeat 0.1 lower and stay there. A sustained run also counts for a lower scale.
These are all the runs, in order. None had a violation. Each figure is the worst stream's, and credits are the customers'. Payroll was always on time, and so was every stream by its limit for 99.9%.
"Stolen" is the steal time of `/proc/stat` over the whole run of 132 to 166 s, including the prefill and the check. The host's own count agrees with it.

| Nodes | HTTP | Scale | Seed | Sustained | Credits, reads on time | Credits: p50/p99, ms | Reads: p50/p99, ms | `resume_ms` | Node, generator µs per request | Generator lag, ms | Stolen CPU-seconds |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.3.0 | 1.1 | 0.1 | 2080 | Yes | 100.00%, 99.98% | 26/44 | 13/24 | 222 | 683.3, 35.3 | 1,065 | 100 |
| `7adcc3c4` | 2 | 1.0 | 17238 | Yes | 100.00%, 99.31% | 80/155 | 29/92 | 124 | 76.4, 32.8 | 109 | 4 |
| `7adcc3c4` | 1.1 | 0.9 | 17407 | Yes | 99.65%, 99.22% | 63/182 | 19/82 | 154 | 80.7, 30.2 | 129 | 6 |
| 0.3.0 | 1.1 | 0.1 | 12634 | Yes | 100.00%, 99.97% | 21/33 | 11/19 | 199 | 632.2, 29.0 | 26 | 5 |
| `7adcc3c4` | 2 | 1.0 | 27363 | **No** | 99.82%, 96.67% | 93/190 | 38/153 | 120 | 74.8, 31.8 | 253 | 68 |
| `7adcc3c4` | 2 | 0.9 | 1655 | Yes | 100.00%, 99.81% | 68/138 | 23/69 | 108 | 80.8, 34.6 | 187 | 31 |
| `7adcc3c4` | 1.1 | 0.9 | 1238 | **No** | 98.88%, 93.80% | 69/256 | 22/204 | 146 | 80.4, 29.9 | 261 | 32 |
| `7adcc3c4` | 1.1 | 0.8 | 26991 | Yes | 99.99%, 99.56% | 53/106 | 16/37 | 125 | 85.5, 30.5 | 137 | 4 |
| 0.3.0 | 1.1 | 0.1 | 15386 | Yes | 100.00%, 100.00% | 21/35 | 11/20 | 83 | 631.8, 28.9 | 35 | 3 |
| `7adcc3c4` | 2 | 0.9 | 21012 | Yes | 100.00%, 99.97% | 63/114 | 21/38 | 111 | 80.6, 34.3 | 33 | 1 |
| `7adcc3c4` | 1.1 | 0.8 | 6762 | Yes | 99.99%, 99.72% | 52/106 | 16/34 | 128 | 86.0, 31.0 | 170 | 9 |

So the rates are 90,000 transfers/s with HTTP/2 and 80,000 with HTTP/1.1, where 75,000 was published for both at `997cb648`. Both misses came with stolen time, but the one sustained run at each of those scales had
little slack without it. 0.3.0 was not tried above 0.1 here.

**These runs do not show what the pacing gains by itself,** since none has the code before it. They show no saving of CPU time: HTTP/2 at `--scale 1` took 75 to 76 µs per request in the nodes and 32 to 33
in the generator, against 75 and 34 in [an earlier measurement](#problem), which was not alternated with these. The prototype's 53 to 65 µs came from shortened runs with a tenth of the accounts and another pacing. The cause of the difference was not investigated.

## Waiting only when CPU time is short

This replaces the timed flush, the interval per connection and the generator's fixed 2 ms.

### Problem

On 32 half-idle machines of 8 cores, a read took 14 ms against a limit of 4. The delays followed the count of open requests, which a slow credit or the delay itself raises.
The generator added 4.3 ms of its own. At 200,000 transfers/s a thread sends 80 requests/s to each of its 31 peers, so a flush delay of 3 ms hardly merged any.

### Design

| Choice | Reason |
|---|---|
| One mechanism: a thread that has run out of work sleeps for the rest of an interval. Writes leave once per turn of its loop | A longer turn batches wake-ups, reads, writes and HTTP/2 frames alike |
| The load is the thread's run time and run-queue time, plus the stolen time of an average CPU | It covers a busy thread, a full machine and a slow host. A longer interval lowers it, so the feedback is negative |
| No delay up to a load of 0.4, then quadratic up to 8 ms | A machine with spare time gets about 1 ms, and one that is out of time batches about as much as before. The curve was reasoned from the samples of the full size, and not compared with others there |
| At most 25 µs per open request | A thread that is busy with an export, or with a few closed-loop clients, has nothing to batch |
| The generator uses the same schedule | |
| From 16 nodes on, client threads get 3/8 of the cores instead of 3/4 | Every thread has its own connections and wake-ups, so the same requests share fewer of them |

The last costs capacity: a node of a large cluster that gets far more than its share of the HTTP requests runs out of threads before it runs out of cores. `client_threads` overrides it.
It follows the cluster's size when the node was provisioned. The bound of 16 lies between the two sizes that were measured, 6 and 32.

### At full size

One run per row, with the kill. The first two rows are from other machines than the rest, whose round trip was about 1 ms longer, and have a fixed entry interval of 3 ms. The rest also have the new pacer of rounds.
So only the thread counts are compared by themselves, and the hosts' stolen time differs between those runs too.

| Schedule | Transfers/s | Client threads | Their cores | Balances: p50/p99, ms | Of the p50: generator, cluster | Node, generator µs per request | Stolen cores: median, worst |
|---|---|---|---|---|---|---|---|
| Old | 200,000 | 6 | 1.15 | 12/62 | 4.3, 7.3 | 125, 35 | 1.1, 3.3 |
| Old | 500,000 | 6 | 1.47 | 25/276 | 4.7, 20.1 | 60, 21 | 1.0, 4.6 |
| New | 200,000 | 6 | 1.47 | 10.4/146 | 1.6, 8.4 | 139, 48 | 1.0, 4.6 |
| New | 200,000 | 2 | 0.91 | 10.9/121 | 1.2, 9.4 | 112, 48 | 1.0, 3.7 |
| New | 500,000 | 6 | 1.82 | 21/354 | 1.8, 18.2 | 68, 35 | 0.9, 4.6 |
| New | 500,000 | 3 | 1.42 | 18/174 | 1.5, 16.3 | 59, 36 | 0.6, 2.9 |

**The schedule alone bought 3 ms in the generator and little in the nodes, for a quarter more CPU time in the client threads.** Six threads made 13,700 context switches per second at 200,000/s, and two made 2,900.
A wake-up is what these hosts are short of. **A wrong step:** the generator also had a thread per 8,000 requests/s instead of 15,000, so that it would not batch. That was undone for its CPU time.

### On one machine

Six nodes and the generator on 12 cores of one shared 32-core machine, for 10 s with 100,000 accounts and no kill. `764e4b9e` and the new schedule alternate. Compilers and tests ran beside them, and no run had a violation.

| Load | Balances' p50/p99 in ms: old | New | Node, generator µs per request: old | New |
|---|---|---|---|---|
| 8,000/s | 4.4/14 | 1.2/3 | 282, 34 | 333, 62 |
| 30,000/s | 20/81; 19/97 | 20/105; 74/676 | 88, 27; 95, 29 | 88, 30; 77, 28 |
| 35,000/s, the limit | 42/143; 57/246; 57/393 | 50/180; 43/158; 51/185 | 91, 32; 92, 32; 85, 31 | 92, 33; 89, 32; 90, 32 |
| 30,000/s, HTTP/1.1 with 16,384 connections | 34/255; 61/416; 36/287 | 254/762; 33/249; 14/71 | 100, 26; 80, 25; 90, 24 | 65, 24; 94, 27; 101, 27 |

So it spends spare CPU time on latency, and a full machine is no different within this noise. In the two worst runs, other programs took over 3 of the 12 cores.
On a quiet 32-core machine at 110,000/s, `58b8f04d` took 73 to 76 µs per request and `defd1aad` 70 to 72, in three alternated pairs. Other changes lie between the two as well.

With two client threads per node at 30,000/s, the threads outnumber the cores as they do on the whole machine. There **a prototype had a longer tail than the old schedule.** It averaged the load over 100 ms instead of 400, and left out
stolen time. Its balances had a p99 of 161 to 541 ms in five runs and 1,638 in a sixth, against 37 to 127 in four runs and 313 in a fifth. The final schedule had 45, 48 and 50 a few minutes later, on a quieter machine and with other changes,
and was not alternated with the old one. The cause was not found. A linear curve had 34 and 35 at the same p50, but would wait 2 ms instead of 0.5 at a load of 0.55.

### What did not help

| Experiment | Result |
|---|---|
| No sleep at all, so that only the length of a turn batches | At 35,000/s on the full 12 cores, reads had a p50 of 124 and 145 ms, against 82 to 118 with the old schedule and 92 and 100 with a linear one of up to 5 ms. Client threads waited 7.1 cores' worth in run queues instead of 4.2 to 5.6. Compilers took a part of those cores |
| The next write to a peer leaves when the previous one is answered | Not built. A connection carries a request every 2.5 to 12 ms at full size, which is no less than its round trip |
| Keeping an interval per HTTP/2 connection, of four times the thread's | No difference in two such pairs: 98 and 96 µs per request, against 96 and 95. Three times the thread's did not shorten the prototype's tail to the old one either |
| Joining the writes of one poll of an HTTP/2 connection, since `h2` flushes after each body | With 48 connections, 30,000 to 33,000 segments/s instead of 37,000 to 43,000. Client threads took 3.5 to 3.8 cores either way, so it was not worth a buffer and 130 lines |
| One flush per interval, although a turn polls its sockets several times, and one write for a turn's reads and transfers | 4,100 to 7,800 writes/s to peers instead of 6,400 to 9,500 in four pairs, one of which was worse. No gain in CPU time showed |

### What stands in the way

- A read takes two round trips of 2 to 3 ms there, and waits for a round of reads. Those start only about 230 times per second, at either rate.
- At 500,000/s the threads' load is near 0.75, so a read waits for up to four polls that are about 3 ms apart. Less CPU time per request would shorten them.
- A client thread's profile is flat: 25% kernel, 16% `h2`, hyper and `http`, 15% Bursa, 13% allocator and `memmove`, 12% tokio and 4% TLS.
- The thread count is static. Following the load needs connections that move between threads.
- A cross-shard transfer has two replies to its gateway, and a packet between two cores is acknowledged by a segment of its own. Neither was changed.
