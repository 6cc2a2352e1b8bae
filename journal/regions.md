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
