# Placement

## Problem

Every shard needs three nodes and a preferred leader. The wishes conflict: distinct zones, equal
replica and leader counts, many peers per node so that a dead node's load scatters, few peers per
node at 1,000 nodes because each costs heartbeats, and hot shards apart. The same rules must repair a
running cluster from a controller that loses its memory at every election of shard 0.

## First placement

Two layouts were computed and compared. The ring puts shard s on nodes s, s+1 and s+2. The greedy
layout places all leaders, then all second replicas, then all third ones. Each goes to the node with
the fewest zone conflicts, then the fewest replicas, then the fewest shards shared with the nodes
already chosen, with a hash of shard and node as the last tie-break.

| | Ring | Greedy |
|---|---|---|
| Raft peers per node, 64 shards on 16 nodes | 4 | 14 to 15 |
| Raft peers per node, 1,024 shards on 1,000 nodes | 4 | 6 to 8 |
| Sets of 4 hot shards on 6 nodes in which two share a leader | 69.5% | 69.4% |
| The same, after the planner has converged | 9.4% | 0.7% |
| Leader moves per set until then | 2.8 | 1.1 |

The sets are a sample of 20,496 from 64 shards, with hot shards at 32,000 records/s and the others at
2,500. No set needed 10 plans.

The expectation was that hashing would make collisions of hot leaders rarer. It does not: four shards
on six nodes collide 70% of the time under any balanced layout. It only removes patterns, such as
every sixth shard on one node. What the greedy layout gains is room to move. The ring has only 6
distinct node sets, so hot shards that share a leader share all three nodes.

Peers need no cap at 1,000 nodes, since three replicas per node can have only six. Copysets, which
limit the distinct node sets to lower the chance that a multi-node failure takes some majority, were
not built. They work against scattering, and with one shard per node there are few sets anyway.

The greedy layout takes 59 ms for 1,024 shards on 1,000 nodes, and a plan that changes nothing takes
0.6 ms (one run each, at opt-level 2).

## The planner has no state

It sees the map, the dead nodes, and per shard the load and whether it is settled. It cannot tell a
shard that is moving from one that lags, so it counts both against the limit on moves. That errs
toward doing nothing while the cluster is unhealthy.

A shard whose majority is dead is left alone. Its group cannot change membership, so a move would
never finish and would use up the limit for good.

Hot leaders move only for a 20% gain on the busier node, and cold ones only to even out counts. A
shard between the two classes does not move, so neither rule undoes the other. A test adds 10% noise
to the load and requires no move.

Draining one of 6 idle nodes (32 replicas) took 19 s, and one of 128 nodes (3 replicas) 3.3 s. The
time goes to waiting for the reports that follow each map change, not to copying.

## Not solved: hot followers

The four hot shards of `payday.toml` get four different leaders on 6 nodes, but by chance all four
have a replica on nodes 1 and 2, where an even spread has two per node. (The ring puts all four on
node 5.) Another hash constant would fix this one workload and no other, so it was left. The general
fix is to move replicas by load. That was not built: it copies the busiest shards at their peak.

## Bug found: flapping at the start of a burst

Most fault-free payday runs had 2 to 4 elections, which I had taken for useful handovers. The log showed
a payroll shard moving away and back within 3 s. Nodes report at different moments of each second, so
the first to report a burst looks like the only busy one. A shard whose load has just more than doubled
now keeps its leader until the next report. Requiring the same plan twice would have slowed every drain.

## Bug found: a recovered shard stayed at one voter

After the shard of the cluster map was recovered and its lost nodes were removed, the shard stayed at
one voter for the test's whole 60 s. The nodes that should take the new replicas shared no shard with
the survivor. The simulator found at the same time that such a node never received a new map. With
that fix the test passed 24 runs of 24.
