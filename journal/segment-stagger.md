# Staggered segment writes

## Problem

The 60 cold shards of payday have equal loads, so they fill their segments at the same moment, on all three replicas. Every node then writes about 30
segments at once, and commits wait for the cores and the disk.

## Options

| Option | Verdict |
|---|---|
| A shorter first segment, by shard | Segment `k` starts at `k * segment_length`, on which every lookup, archive and backup relies |
| Wait for a replica's share of the next segment | An experiment cut payday's p99 from 620 to 280 ms. But a shard that goes idle never writes its full segment, so it is never archived |
| Wait for that share, or for the same share of 2 s | Built |

The share is a multiple of the golden ratio, by shard and node. The contents do not depend on it, so segments stay identical on all replicas.
A busy replica holds half a segment more in memory on average, and its snapshots include that.

The built form was not measured by itself: the machine's load average was above 100.
