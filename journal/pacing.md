# When to build entries

A round costs wake-ups, a sync and a packet per peer, whatever it carries. Short rounds give low latency and
long ones a low cost per transfer. One rule has to suit one core and 32, three nodes and 1,000.

Figures are single runs on hosts with other tenants, unless they say otherwise.

## First designs

The first pacer lengthened the interval by a quarter whenever the core was over 45% busy. Work per
record does not shrink with the interval, so any loaded node ended at the 100 ms maximum and gained
nothing. The interval is now a linear function of the load. Large clusters need a higher floor,
since tunnels and syncs use CPU that the core thread cannot see (transport.md).

The final runs had a cross-shard p50 of 19.2, 21.2 and 26.5 ms, over the 20 ms goal. **Wrong guess:** the new
log-rate term, since at that load the WAL is mostly padding and passed its threshold. Counting records
instead is the better measure, and stayed, but gave 20.6 to 22.1 ms. Only then did I run the older
commit on the same machine: 20.6 and 21.8 ms. A fixed 3 ms interval gave 16.9 ms.

The cause was the load term, which began at 20% busy, less than short rounds cost by themselves. With
the record term covering high rates, small clusters now start it at 45%. That gave 15.1 to 15.6 ms, for
20,000 transfers per CPU-second instead of 25,000. Payday went from 475,000 to 507,000 per CPU-second to
447,000 to 470,000, in runs that were not alternated. Its third run missed, at 97.9%, when the disk
slowed in the last 6 s. The one run of the commit in between passed.

## An interval from measured load

Those terms were tuned on one machine. On 64 one-core machines, 6 ms per peer held a nearly idle cluster at the
100 ms maximum, and a cross-shard credit took 450 ms. Records per second also stopped saying how busy the core
thread is, once large steps had left it (shard-threads.md).

The interval became what the node can afford: 0.4 ms per peer, plus 8 ms per busy worker, divided by the square of
the core thread's idle share. The square makes it flat at low load and steep near saturation. Above 8 peers a
round is two packet intervals, because a relayed message needs two flushes anyway.

| Setup | Before | After |
|---|---|---|
| 64 one-core machines, payday at 150,000/s, 12 s | Cross-shard about 450 ms | p50 75 to 97 ms, p99 181 to 212 ms |
| The same at 2,850,000/s, no kill | Not run; 3,000,000/s with the kill failed | Held, p99 1.38 s |

The goal for the first row is a p99 of 150 ms, which is missed.

## Wrong guess: load alone suffices

Payday on one idle machine then took 14% more CPU than the release, in three alternated runs each. On six machines at
4.05 million/s, 12 s each, by the transfers in flight:

| Interval | Mean time in flight | CPU of a busy and of a quiet node |
|---|---|---|
| From load alone | 143 ms | 275%, 218% |
| Fixed 12 ms | 145 ms | 315%, 314%, with much more stolen time |
| Fixed 25 ms | 112 ms | 250%, 205% |
| The release | 160 ms | 250%, 196% |

By the formula, quiet nodes ran rounds of about 15 ms, which every peer pays for, and the hot leaders were slowed by
their own workers. payday-rate.md had found the same once before. So the rate of records is back as a floor, rising to 32 ms at
2 million a second, and busy workers no longer count. With the kill, the worst p99 went from 713 to 257 ms, and
transfers per CPU-second from 508,000 to 523,000.

## Gathering WAL appends

With the core on its socket's thread, each peer's packet became its own append, and the WAL thread went from 5% to
15 to 17% of a core at 4 million/s on six machines. Appends now wait for a third of what the interval has beyond
8 ms, unless they hold 384 KiB, which means that a hot shard waits for them.

## A cheap normal day: missed

`normal.toml` on one busy 32-core machine. The goal is 100,000 transfers per CPU-second at a p50 of 20 ms.

| Design | Per CPU-second | Cross-shard p50 |
|---|---|---|
| Core on its own thread, adaptive rounds | 20,000 | 14.7 ms |
| The same, fixed at 7 ms | 37,000 | 22 ms |
| Core on the peer sockets' thread, 7 ms | 49,000 | 25 ms |
| The same, 5 ms | 39,000 to 41,000 | 20 ms |

These gave no gain, and were dropped: nodes that align their rounds with each other, a delay of 0.4 ms before each
append, a least gap of 1 ms between polls, and large pages (transparent ones were already on).

A cross-shard credit takes three rounds, so a p50 of 20 ms allows rounds of about 5 ms. Six nodes then run 1,200
rounds a second of 125 transfers each, and the goal leaves 1.25 ms of CPU for one. Today it takes about 3 ms, of
which wake-ups are a quarter of all samples. Closing that needs fewer system calls per round, such as WAL writes
and sockets on one `io_uring`, which was not tried.

## One packet per append

Each peer's packet still caused an append, an acknowledgement and a packet of receipts. Now followers' entries wait for the next append, of which there are two per round, and
everything else waits for the packets that it releases. Acknowledgements join the data packet. Waits under 1 ms are omitted, since the timers cannot make them, so an idle node has none.

`normal.toml` for 3 s in the simulator, whose appends take 0.5 to 1.5 ms. A credit across shards still took three commits in every row.

| Transfers/s | Design | Packets per node and second | p50 | Cross-shard p50 |
|---|---|---|---|---|
| 150,000 | Before | 8,311 | 8.3 ms | 18.8 ms |
| 150,000 | Rounds of 4.5 ms | 2,858 | 8.0 ms | 19.5 ms |
| 150,000 | **Rounds of 6 ms** | 2,374 | 9.3 ms | 22.5 ms |
| 300 | Before | 781 | 4.0 ms | 9.6 ms |
| 300 | No wait, and three syncs | 788 | 3.2 ms | 7.8 ms |

On six real nodes for 8 s, with 2 million accounts, one run each, on a machine with a load average of 26 to 29. These also have three syncs, overlapping entries, and polls that skip replicas without input,
which were not measured apart.

| Rounds | Cores | Per CPU-second | p50 |
|---|---|---|---|
| Before, adaptive | 5.0 | 29,900 | 11 ms |
| 5 ms | 4.2 | 35,600 | 12 ms |
| 10 ms | 3.0 | 49,400 | 17 ms |
| 20 ms | 2.3 | 66,200 | 38 ms |

**The goal of 100,000 at 12 ms is missed.** The rows fit 1.6 cores plus 13.5 ms of CPU per round, so no interval reaches it. **Wrong guess:** that packets and syncs were most of the cost. At 4.5 ms the profile is flat:

| Part of the nodes' CPU time | Share |
|---|---|
| Peer packets: system calls, TLS, encoding, and waiting for them | 20% |
| Client threads, and waking them for responses | 16% |
| The WAL thread | 13% |
| Raft | 8% |
| Applying entries, on three replicas | 11% |
| Building entries | 11% |
| Sending and receiving pair messages | 6% |

An entry has about 15 records then, and nearly every receipt has its own delivery, feedback and pair update. Most steps probably start with cold caches; the machine had no counters to show that. Fewer, larger entries need fewer shards or longer rounds.
So the rate of interactive payday, about 185,000 records per node, gets rounds of 15 ms, which its deadline has room for.

One append per round would save half of the syncs and packets. By the fit, that gains about 12% of the rounds' cost at the same overall p50, and makes a credit across shards 20% slower. It was not built.

A large cluster's floor per peer now applies in full only from 2,500 records a second. 32 simulated nodes at 300 transfers/s had a cross-shard p50 of 48 ms before that, and have 7.2 ms with 8% more packets.

## Details as of `6731f75a`

### Rounds

A sync, a packet or a wake-up costs as much as dozens of transfers, so a node shares each between its shards:

1. Its leaders build their entries together, in a round.
2. One WAL append holds those entries, and the ones that its followers have received since the previous append.
3. When that completes, one packet per peer carries the entries, the acknowledgements, the receipts and the feedback.

| Records per second on the node | Between rounds | Between appends |
|---|---|---|
| Under 2,500 | No wait | No wait |
| 5,000 | 2 ms | 1 ms |
| 100,000 | 6 ms | 3 ms |
| 200,000 | 16 ms | 8 ms |
| 2,000,000 or more | 32 ms | 8 ms |

The intervals also grow with the measured load of the core's thread, and above 8 peers with their number unless the node is nearly idle, up to a fifth of a block.
Under load, each entry beyond 64 in a round delays the next by 0.45 ms.
A full entry waits for no round, and an append of 384 KiB for no interval.
