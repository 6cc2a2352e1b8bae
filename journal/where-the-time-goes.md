# Where the time goes at full size

The main job is the interactive payday on 32 virtual machines of 8 cores, about 2 ms apart, each with a node and a generator. It has 64 shards, 40 million accounts and 600 million earlier
transfers, and a hot leader is killed at the peak.

## Questions for borrowed machines

One machine has an eighth of these cores, no network and no neighbors. It cannot show:

1. What a credit and a read wait for once the timers are gone, when each of 31 peers costs a real packet.
2. What the late reads wait for on hosts that withhold CPU time, and how much of that is the generator's.
3. Which rate is sustained, and what happens at twice that rate.
4. Whether 100 machines of one core pay for the shorter waits. As processes, they would share their idle time.

The first three need the full size, since the cost of a round follows the number of peers and the tail follows the worst machine.

## The limits

| Measure | Limit | How it is counted |
|---|---|---|
| A credit across shards | 12 ms | Two commits of 4 ms, each with two syncs of 1 ms and a round trip, and four hops of 1 ms |
| A read | 4 ms | A round trip to a replica, and one to its quorum |
| A node's CPU time per request | 17 µs | A bare hyper server with TLS |
| The rate | About 2,700,000 transfers/s | That CPU time, the generator's 18 µs, and one core per machine for the network |

## Before: 0.4.0 (`defd1aad`)

One run per row. The hosts withheld 0.7 to 2 cores from the median machine, and 4 to 5 from the worst. No run had a violation, and none was sustained.

| Transfers/s | Merchants' credits: p50; p99, ms | On time | Balance reads: p50; p99, ms | Worst reads on time | Node µs per request |
|---|---|---|---|---|---|
| 150,000 | 160; 389 | 88% | 17; 128 | 96.3% | 137 |
| 200,000 | 140; 383 | 91% | 14; 119 | 98.2% | 113 |
| 500,000 | 253; 602 | 48% | 34; 251 | 88.6% | 59 |
| 1,000,000 | 4,400; 39,800 | 0% | 1,300; 17,400 | 0% | 36 |

The machines at 200,000/s, between 10 s and 30 s:

| | Median machine | 90th percentile | Last |
|---|---|---|---|
| From the leader to `saved`, ms | 39 | 60 | 113 |
| From the leader to `credited`, ms | 114 | 152 | 296 |
| The pacer's interval, ms | 50 | 64 | 88 |
| WAL sync; network delay, ms | 2; 1.5 | 10; 5 | 17; 22 |
| Cores computing | 2.5 | 3.1 | 3.6 |
| Cores in network interrupts; waiting for the disk | 0.3; 0.06 | 0.4; 0.17 | 0.4; 0.33 |
| Cores withheld by the host | 0.7 | 3.1 | 4.3 |
| Cores idle | 4.3 | | |

The machines mostly waited for their own timers. The last one led a payroll shard, and so had the longest interval. With a fixed interval of 10 ms, the median credit took 56 ms at 200,000/s and 85 ms at 500,000/s.

## Probes

These had 100 million earlier transfers, and one run each. The first two ran on other machines than the rest.

| Nodes | Transfers/s | Merchants' credits: p50; p99, ms | Balance reads: p50; p99, ms | Node; generator µs | Stolen cores: median; worst |
|---|---|---|---|---|---|
| The old pacer, fixed at 3 ms | 200,000 | 38; 143 | 12; 62 | 125; 35 | 1.1; 3.3 |
| | 500,000 | 64; 408 | 25; 276 | 60; 21 | 1.0; 4.6 |
| The new [pacer](pacing.md) and [polls](connection-pacing.md), 6 client threads | 200,000 | 43; 301 | 10; 146 | 139; 48 | 1.0; 4.6 |
| | 500,000 | 94; 1,450 | 21; 354 | 68; 35 | 0.9; 4.6 |
| 2 client threads | 200,000 | 34; 180 | 11; 121 | 112; 48 | 1.0; 3.7 |
| 3 client threads | 500,000 | 54; 264 | 18; 174 | 59; 36 | 0.6; 2.9 |
| 3 client threads, fixed at 8 ms | 500,000 | 59; 389 | 20; 243 | 58; 36 | 0.8; 4.2 |

**Wrong guess: that the slow machines lack cores.** The worst one had 3 cores stolen while 2.3 were idle. Its host took 10 to 20 ms to wake a CPU, so each hand-off between threads cost that.

## After: `5a789c54`

The runs are in order, on one ledger that 0.4.0 had filled. The upgrade was finalized after the sixth. All used the new generator, and the new build had 16 codegen units. None had a violation.

| Nodes | Transfers/s | Sustained | Merchants' credits: p50; p99, ms | Customers on time | Balance reads: p50; p99, ms | Worst reads on time: ordinary; hot | Resumed, ms | Node µs | Stolen cores: median; worst |
|---|---|---|---|---|---|---|---|---|---|
| 0.4.0 | 200,000 | No | 150; 319 | 95.18% | 11.2; 67 | 99.56%; 98.80% | 293 | 125 | 0.5; 3.2 |
| New | 200,000 | **Yes** | 37; 140 | 99.93% | 11.3; 65 | 99.57%; 99.53% | 243 | 144 | 0.6; 2.5 |
| 0.4.0 | 200,000 | No | 137; 326 | 94.28% | 11.1; 75 | 99.43%; 99.48% | 456 | 116 | 0.3; 2.6 |
| New | 200,000 | **Yes** | 38; 133 | 99.97% | 11.3; 63 | 99.73%; 99.41% | 216 | 143 | 0.5; 2.6 |
| 0.4.0 | 500,000 | No | 202; 436 | 74.49% | 21.2; 94 | 98.69%; 98.62% | 408 | 61 | 0.3; 1.1 |
| New | 500,000 | No | 52; 283 | 98.40% | 19.6; 146 | 97.13%; 90.25% | 220 | 72 | 0.3; 2.0 |
| New | 300,000 | No | 41; 218 | 99.35% | 14.1; 134 | 97.55%; 90.99% | 249 | 106 | 0.3; 3.6 |
| New | 300,000 | No | 38; 204 | 99.55% | 13.2; 81 | 99.31%; 98.90% | 206 | 109 | 0.2; 1.8 |
| New | 300,000 | No | 38; 283 | 98.60% | 15.2; 178 | 95.32%; 98.12% | 204 | 104 | 0.5; 4.6 |
| New | 200,000 | **Yes** | 35; 148 | 99.85% | 11.3; 78 | 99.24%; 99.21% | 184 | 149 | 0.4; 2.3 |

Two runs before the last have no result, since the script started them during their predecessors' checks.

**A credit takes a quarter of its former time, for a fifth more CPU time. Reads have gained nothing.** With this generator and these hosts, 0.4.0 reads as fast, and its tail at 500,000/s was shorter.

The machines in the third and fourth runs, between 10 s and 30 s:

| | Median machine: before, after | 90th percentile | Last |
|---|---|---|---|
| From the leader to `saved`, ms | 41, 10 | 59, 14 | 72, 17 |
| From the leader to `credited`, ms | 106, 27 | 164, 37 | 196, 39 |
| The pacer's interval, ms | 53, 0 | 67, 3 | 72, 7 |
| WAL sync delay, ms | 2.2, 4.6 | 6.3, 8.0 | 13, 11 |
| Network delay, ms | 1.1, 3.3 | 3.3, 7.4 | 8.8, 8.5 |
| Packets sent per second | 5,000, 11,000 | 5,600, 12,600 | 6,200, 15,300 |
| Cores busy, with the generator and interrupts | 3.2, 4.2 | 3.5, 4.4 | 4.1, 4.7 |
| Of those, in network interrupts | 0.38, 0.47 | 0.41, 0.50 | 0.44, 0.51 |
| Cores waiting for the disk | 0.05, 0.20 | 0.09, 0.24 | 0.13, 0.27 |
| Cores withheld by the host | 0.3, 0.4 | 2.2, 1.4 | 4.2, 2.3 |
| Cores idle | 4.0, 2.9 | | |

The last machines are now those with a hot shard, or with the most stolen time.

### Past the limit

One run had 25 s at 250,000/s, 30 s at 1,000,000/s with the kill, and 15 s at 250,000/s. Of the overload's transfers, over 99.8% of the customers' and 79% to 80% of payroll's were credited in the end, and 11% to 14% of its reads were answered.
The median credit took 6 to 26 s, and the generators ran up to 28 s late. **From 5 s to 15 s after it, only 14% to 17% of the customers' credits were on time.** The recovery that [one machine shows](client-turns.md) after twice its rate does not hold here.

## What stands in the way

- **A credit takes 37 ms against a limit of 12.** It has two commits of 10 ms. Each has three syncs in sequence, and a sync or a packet takes twice as long as before, now that there are more of them.
- **A read takes 11 ms against 4.** The generator's own delay is 2 ms of that. The rest is two round trips, the wait for a round of reads, and the wake-ups between threads.
- **Above 200,000/s, the slowest machine decides.** In the first run at 300,000/s, the three shards of one machine had 26% to 34% of their reads late, against 2% overall. About half of that was late by the generator's delay alone, which no node can change.
- **CPU time per request has a [flat profile](cpu-per-request.md),** half of it in HTTP, TLS and the kernel. On one full machine it is 7% higher than in 0.4.0. The shorter rounds [make its reads late](full-machine.md); repeated reads and the loss of HTTP/2 pacing explain neither.

The borrowed machines took about 285 core-hours.
