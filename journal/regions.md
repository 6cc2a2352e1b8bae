# The leader zone

## Problem

With regions 30, 50 and 70 ms apart, a credit needs two commits, so at least 60 ms. It took 158 ms, because two thirds of the leaders were in other regions.

## Options

| Option | Verdict |
|---|---|
| Infer the clients' region from the traffic | Leaders would follow each batch job |
| A rule in each leader's handover | The planner and the leaders would disagree about who leads |
| **Sort each placement with the zone's members first** | Built. Elections and handovers already follow that order, and already skip an unfit node |

The balancer chooses only among the zone's members. A leader outside the zone also hands over to a second member in it, which five replicas have. A shard's
first replica in the zone counts as a gain, so that five zones with three replicas work too. `NodeHealth` needed no change: no run reported a slow node.

## Measurements

docs/placement.md has the table. The links were vde's `wirefilter` between network namespaces, with measured round trips of 29.1, 49.0 and 69.1 ms.

| p50 over the two round trips | |
|---|---|
| Simulator, three or five replicas | 1.15 |
| Real nodes on tmpfs; with five replicas; without a leader zone | 1.15; 1.18; 2.7 |
| Real nodes on a shared disk, 2.8 ms per sync | 1.44. The six syncs are 17 of the 26 ms above the minimum |

Killing and erasing both nodes of the leader zone under that load lost none of 20,000 transfers, with three replicas or five. The slowest took 1.0 s.

## What is left

The p90 is 1.8 times the minimum. By send time within the block, the slow transfers are those of about 100 ms around the seal. A seal is a barrier, so the next entry waits for its
commit, and a pair with receipts of an earlier block reports only after a third commit (early-credits.md). Both rules protect invariants, and were not touched.

## On a quiet disk

The 1.44 was the disk's. `workloads/regions.py` repeats the measurement with 1,000 transfers/s, one run each. Its links are exact, so the minimum is 60 ms.

| Machine | p50, p99 in ms | p50 over the minimum |
|---|---|---|
| Idle, 0.43 ms per synchronous write, release build | 72.7, 146 | 1.21 |
| Load average 60, a shared disk, dev build | 89.1, 183 | 1.48 |

So 1.3 needs a disk with syncs of about a millisecond. Sending an entry before the leader's own sync would save two of them. It was not tried, since it changes what
the checks of a rolled-back disk may assume about a leader's log.

## Details as of `6731f75a`

### Regions

```sh
bursa cluster set-leader-zone east    # --clear undoes it
```

Make each region a zone, and name the one with the clients. Every shard gets a replica there, which leads while its node is healthy.
If the zone fails, the other zones take over, and the leaders return with it. Size the zone for all leaders: with three replicas in
three zones, each shard has only one candidate, so busy leaders cannot move apart.

A credit takes two round trips to the nearest other region, and six syncs. About one in five meets the end of a block, and takes up to twice that.

| Time to `credited`; 30, 50 and 70 ms between regions | p50 | p90 | p99 |
|---|---|---|---|
| No leader zone | 158 ms | 239 ms | 291 ms |
| Leader zone | 67 ms | 106 ms | 130 ms |
| Leader zone, five replicas | 69 ms | 109 ms | 135 ms |
| Leader zone, 3 ms per sync | 84 ms | 144 ms | 381 ms |

Each row is one run of `bursa bench` at 1,000 cross-shard transfers/s: a dev build of `3f3fd405`, six nodes in network namespaces of one busy machine, and tmpfs except in the last row.
