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

## A budget of idle time

### Problem

On 32 half-idle machines of 8 cores, the formula above gave 50 ms between rounds, and a merchant's credit took 140 ms against a limit of 12. It doubled 0.4 ms per peer for relays that 32 nodes
do not use, and took the peer count, the rate of records and the rate of reads for a shortage of CPU time. None of them measures one. The pacer had 16 constants, one of them a table.

### Options

| Option | Verdict |
|---|---|
| A corrected formula, without the doubling | 25 ms at that size, by calculation. No constant per peer suits both 8 cores and one, where a packet costs up to 150 µs |
| Only the WAL clocks the rounds | Built as the first half of the design, and not run alone. It would give `normal.toml` on a fast disk a round every millisecond, and four times its CPU time by the fit above |
| A share of the core's measured CPU time per round | That time includes the work per record, so the interval diverges under load, as in the first design |
| The machine's idle cores, from `/proc/stat` | Not built. It counts programs of a lower priority as load, and misses a quota. At full size, threads also waited for a CPU while three cores were idle |
| **The WAL clocks the rounds, and their counted costs must fit the core thread's idle time** | Chosen |

A round starts when the previous append has completed, since its entries would only wait for that. The pacer counts what larger rounds would save: entries, pair messages, appends, and the packets of flushes.
It waits until the thread's idle time has covered that. Time in the run queue counts as busy, which replaces the rate of reads on a full machine. Unused budget is saved for 100 ms, which replaces
the rules for idle nodes and for the seals of many shards. The peer count only selects whether pair messages share the packets of appends. Twelve constants remain, and no table.

The four unit costs are estimates that the runs below adjusted, and not measurements of the running node.

### Runs on one machine

One shared 32-core machine with a load average of 25 to 200, on 12 cores, for 10 to 25 s with 2 million accounts or fewer. All nodes shared a disk, whose appends took 2 to 17 ms, and 40 ms with 100 nodes. Each pair ran
one after the other, and `764e4b9e` alone ranged from 31,000 to 43,000 per CPU-second on `normal.toml`. So only large differences count. No run had a violation.

| Costs of an entry and a message, µs | Workload | Per CPU-second: before, after | Cross-shard p50, ms: before, after |
|---|---|---|---|
| 250, 5 | `normal.toml` | 34,400, 37,500; 39,900, 44,400 | 44, 54; 47, 60 |
| 250, 5, with half a round before each append | 1,024 shards, 45,000/s | 8,400, 10,100 | 239, **1,172** |
| 180, 5 (`945a3382`) | The same, for 25 s | 10,000, 12,100 | 121, 173 |
| | Batch payday, `--scale 6` | 246,000, **191,000** | 82, 58 |
| 100, 15 | Batch payday, `--scale 8` | 256,000, 261,000 | 93, 93 |
| | `normal.toml` | 35,400, 37,600 | 32, 35 |
| | `normal.toml` at a tenth of its rate | 3,830, 3,590 | 25, 17 |
| | Interactive payday, `--scale 0.2` | 2,930, 3,040 | 44, 48 |
| | `scale.toml`, 40 nodes, 60,000/s | 7,210, 6,900 | 64, 60 |
| | `scale.toml`, 100 nodes, 60,000/s | 6,430, 6,780 | 241, 244 |
| **110, 12**, with the floor and the changes below | Batch payday, `--scale 8` | 268,000, 260,000; 282,000, **238,000** | 80, 51; 86, 77 |
| | `normal.toml` | 33,100, 36,200; 42,300, 41,300 | 29, 31; 21, 18 |
| | Interactive payday, `--scale 0.35`, with the gateway's new schedule | 4,670, 5,440; 4,910, 4,860 | 36, **47**; 36, **46** |
| | 1,024 shards, 45,000/s | 10,700, 11,200; 11,200, 11,900; 10,800, 10,900 | 158, 131; 123, 115; 109, 120 |
| | `scale.toml`, 100 nodes, 60,000/s | 6,530, 8,500 | 198, **320** |

- **1,024 shards started more slowly.** The first transfers after a start took 3.2 s instead of 1.6 s, so the last three runs of 25 s were not sustained, and those before the change were. From the fifth second on, the p99 was 180 ms against 170.
  See [The probes of new leaders](#the-probes-of-new-leaders).
- The first of the two interactive runs at `--scale 0.35` was not sustained either. Other programs took the cores then: its core threads waited for 49% of the time, against 16%.
- **Wrong guess: that an entry has one cost.** The batch payday has as many entries per round as `normal.toml`, but nearly every pair of shards has a message in each. It lost 22% until messages counted for more.
- **Wrong guess: that the cap on the wait for an append could go.** Without it, 1,024 shards took five times as long. The entry's cost fell in the same step.
- **The square of the idle share** gave `normal.toml` intervals of 8 to 36 ms beside other programs, against 6 to 10 before.
- **32 node processes say nothing here.** At 10,000 transfers/s they filled 12 cores, and their appends took 30 ms. The simulator, which has no CPU model, gave 54 ms before and 8 ms after for the batch payday on 32 nodes.
- **The runs with 40 and 100 nodes were clocked by the shared disk.**

### At full size

One run each, with `945a3382` and a new schedule of the gateway. The machines lost 0.6 to 1 core to their hosts at the median, and up to 4.6.

| Transfers/s | Rounds | Merchants' credits: p50; p99, ms |
|---|---|---|
| 200,000 | Before, on other machines | 140; 383 |
| 200,000 | The budget, with 6 and with 2 client threads | 43; 301 and 34; 180 |
| 500,000 | The budget | 54; 264 |
| 500,000 | Fixed at 8 ms | 59; 389 |

The median node waited only for its WAL. But hot leaders waited 8 to 15 ms at 500,000/s, since their core threads ran for 55% of the time and spent another 27% in the run queue, mostly for the host to wake a CPU.
So the budget is now at least a third of the thread. That floor was not run at full size before it was chosen.

### On machines of one core

100 virtual machines ran `scale.toml` with 104 shards and 8 million accounts for 20 s, each with a node and a generator. The hosts withheld 5% to 9% of the median machine's core, and over 40% of the worst's.

| Transfers/s | Nodes | Per node CPU-second | p50; p99, ms | On time |
|---|---|---|---|---|
| 9,900,000 | `defd1aad` | 357,000, 353,000 | 147; 786 and 147; 983 | 99.96%, 99.89% |
| | The whole idle time | 304,000 | 147; 983 | 99.95% |
| | **Half of it** | 333,000, 334,000 | 180; 1,442 and 164; 721 | 98.98%, 100% |
| 1,500,000 | `defd1aad` | 70,600 | 90; 393 | 100% |
| | The whole idle time | 58,400 | 90; 393 | 99.95% |
| | **Half of it** | 71,000 | 90; 360 | 100% |

The further rounds cost 15% to 17% and bought no latency. On a single core, the thread's idle time is also that of the other threads and of the kernel, so the budget is half of it there.
Three more runs have no result, since the script stopped their nodes during the check.

### The probes of new leaders

Above 256 shards, a new leader probes its peers in up to 32 round trips ([sparse-pairs.md](sparse-pairs.md)). Their entries and messages counted against the budget, although longer rounds
save none of them. The old formula gave a node without records almost no wait. Now a node discards its costs while one of its leaders has peers left to probe and has received no receipt in its term.

- **Not built: no wait for the probing leaders alone.** Their costs would still lengthen the intervals of appends and flushes, and the rounds of the leaders that must answer.
- **A leader that has received receipts is paced as before**, so that elections under overload do not remove the pacing. One that receives none removes it from its whole node until it has probed every peer. That was not measured under load.

`the_probes_after_a_start_do_not_lengthen_the_rounds` confirms the cause: with 384 simulated shards, the first credit takes 825 ms without the change and 297 ms with it.

Six nodes with 1,024 shards ran on 12 cores of one shared 32-core machine, alternately. Its load average fell from about 100 in the first pair to about 20 in the third. No run had a violation.

| | `764e4b9e` | With the change |
|---|---|---|
| `idle-shards.sh`: first transfers, s | 4.6, 3.3, 3.0 | 3.2, 3.0, 2.7 |
| `scale.toml` at 45,000/s for 25 s: sustained | No, no, yes | **No** (98.5% on time), yes, yes |
| Its p99 in the first second, s | 4.6, 3.4, 1.3 | 2.4, 1.5, 0.7 |
| Its cross-shard p50, ms | 164, 203, 107 | **326**, 202, 102 |
| Credited per CPU-second | 13,200, 12,200, 11,700 | 13,900, 13,500, 11,900 |

In the first pair, other programs delayed the core threads, and the budget gave rounds of 90 ms after the start. The budget without the change ran `idle-shards.sh` once, at a load average
of 130: 6.9 s, against 6.0 s for `764e4b9e`.

Up to 256 shards, a leader probes all peers when it is created, so the rule never applies. With 64 shards on 6 and on 32 simulated nodes, the reports are identical with and without it.
`normal.toml` credited 40,600 and 39,100 per CPU-second without it, and 38,900 and 39,000 with it.

### The other waits of a commit

A commit has three syncs in sequence, a round trip, and a wait for the running append on the leader and on a follower.

| Change | Result |
|---|---|
| The WAL thread starts an append's second sync itself | Saves two hand-offs between threads per split append. That thread waited for a CPU as long as it ran. Not measured by itself |
| A round of reads starts up to 2 ms early when an append sends packets, and its queries join those | Six nodes, with the row above and other costs: 318 rounds/s instead of 257, in 2,820 packets/s instead of 3,160. A balance took 12.7 ms instead of 17.7 |
| Peer sockets delay their TCP acknowledgements | A connection carries packets one way, so Linux acknowledged each: the machines sent 12,500 segments/s for 6,300 packets and the gateway's. On loopback, 1,000 packets now get 500 instead of 1,000 |
| The leader sends in parallel with its own sync | Rejected. A recovery relies on a follower's entries being on its leader's disk |
| A follower acknowledges after its first sync | Rejected. Damage to that append would pass for a torn write |
| The next append overlaps the second sync | Not built. It would save about a quarter of an append per replica, and the recovery of the WAL assumes one append beyond its recorded end |

`credited` already takes the least number of commits and hops ([early credits](early-credits.md)), and a follower's read learns of the commit from its own query.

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
