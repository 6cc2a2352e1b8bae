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
