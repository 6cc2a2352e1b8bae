# Copysets

## Problem

Placement scattered each node's shards over as many peers as it could. With 1,024 shards, each of 64 nodes had 63 Raft peers, which defeats the relay grid, and
every pair of failed nodes stopped a shard. The planner has no memory, so the limit must follow from the map alone, also after nodes come and go.

## Options

Only the ring was built. The others were rejected by counting.

| Option | Verdict |
|---|---|
| Fixed triples, four per node | A triple is a quarter of a node's load, so the counts stay uneven or the triples fragment |
| Cells of 6 to 11 nodes | They need stored state, splits and merges, and three copies to move a shard between cells |
| **A ring, with a limit on the distance between a shard's replicas** | One more term in the existing cost of a move. Load spreads along the ring, one copy at a time |

Within a zone, the order follows the golden ratio of the node's ordinal, so consecutive additions land far apart. With three zones a node's own zone has no peers, and the limit is 6 instead of 4.

## Results

`cargo run -p bursa-placement --example copysets` runs these steps in sequence, on 64 nodes and 1,024 shards. Each cell has the copies, and the most peers of any node.

| Step | Scattered | Ring | Ring, 3 zones | Ring, 3 zones, 5 replicas |
|---|---|---|---|---|
| Add 1 | 47; 64 | 85; 8 | 118; 9 | 165; 12 |
| Remove 1 | 47; 63 | 76; 8 | 208; 9 | 542; 12 |
| Add 16 | 608; 63 | 647; 8 | 741; 9 | 1,266; 12 |
| Remove 16 | 616; 63 | 680; 8 | 1,043; 9 | 1,950; 12 |
| Remove 32 | 1,536; 31 | 1,536; 8 | 1,785; 9 | 3,179; 12 |

A double failure stops the same number of shards on average: it stops any eight times less often, and then eight times as many. A rebuild sends up to 4 replicas to one node instead
of 1, and with zones 8 instead of 3. It takes that much longer when the receivers' disks or links are the limit. On 24 real nodes with 192 nearly empty shards, each node had 8 peers instead of 23, also after a removal,
and a dead node was rebuilt in 1.3 s against 1.4 s (one run each). A rebuild of large shards was not timed.

## What failed

- **Fixed positions with zones.** Removing half of the nodes at random left stretches that lacked a zone, and nodes with 0 to 289 replicas. A position is now the
  rank among the zone's remaining nodes. That shifts the zones against each other at each change, which is why zones cost more copies.
- **Eight peers for five replicas.** Only five consecutive nodes fit, and removing one node copied 852 replicas.
- **Searching all shards for each move.** A plan took up to 185 ms on the core's thread. A heap of each shard's best move takes under 5 ms.
- **A ring for 1,024 shards on 1,000 nodes.** Nodes had 2 to 4 replicas instead of 3 to 4, and no fewer peers. `init` leaves copysets off there.

Turning copysets on copies 1,709 of 3,072 replicas, so it is a setting in the map, and an upgrade does not set it.

## Details as of `6731f75a`

### Copysets

With copysets, a node shares its shards with about 8 others, or 12 with five replicas, however large the cluster. `init` and `restore` turn them
on unless the nodes would have that few peers anyway. An upgrade leaves them off, since `bursa cluster set-copysets on` moves over half of a large cluster's replicas.

| 64 nodes, 1,024 shards, 3 replicas | Off | On | On, 3 zones |
|---|---|---|---|
| Raft peers per node | 63 | 8 | 8 to 9 |
| Pairs of nodes whose failure stops shards | 100% | 13% | 13% |
| Shards that such a pair stops: mean; most | 1.5; 3 | 12; 15 | 12; 18 |
| Most replicas that one node receives in a rebuild | 1 | 4 | 8 |
| Replicas copied to add one node; to remove one | 47; 47 | 85; 76 | 118; 208 |

`cargo run -p bursa-placement --example copysets` computes these.
