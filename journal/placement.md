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
limit the distinct node sets to lower the chance that a multi-node failure takes some majority, came
later, for clusters with many shards per node (copysets.md).

The greedy layout takes 59 ms for 1,024 shards on 1,000 nodes, and a plan that changes nothing takes
0.6 ms (one run each, at opt-level 2).

## The planner has no state

It sees the map, the dead nodes, and per shard the load and whether it is settled. It cannot tell a
shard that is moving from one that lags, so it counts both against the limit on moves. That errs
toward doing nothing while the cluster is unhealthy.

A shard whose majority is dead is left alone. Its group cannot change membership, so a move would
never finish and would use up the limit for good.

Draining one of 6 idle nodes (32 replicas) took 19 s, and one of 128 nodes (3 replicas) 3.3 s. The
time goes to waiting for the reports that follow each map change, not to copying.

## Leaders follow the nodes' total load

The first rule moved hot leaders apart and evened out the counts of the others. But the four hot shards of `payday.toml`
all have replicas on nodes 1 and 2 of six, by chance, and those also lead the payroll shards. At 7.2 million transfers/s they used
4.2 to 4.4 cores and sent up to 159 MB/s, where node 0 used 2.6 and sent 59. Another hash constant would fix this one
workload and no other.

Moving hot followers was the obvious fix, and was not built: it copies the busiest shards at their peak. But cold shards are over half
of the load, and moving their leaders copies nothing. So a node's load is now the sum over all its replicas, with a leader at
seven times a follower, and cold leaders fill the gaps.

| Busiest node over the mean, in the planner's own model | Median | 99th percentile | Worst | Leaders moved | Hot ones |
|---|---|---|---|---|---|
| Initial placement | 158% | 215% | 258% | | |
| Hot leaders apart | 122% | 133% | 172% | 1.1 | 0.8 |
| Total load | 101% | 104% | 140% | 21.5 | 0.8 |

These are 2,000 random sets of four shards at 13 times the others' load.

### What failed

- **A leader at four times a follower,** which is the ratio of CPU time. Only leaders send, so the nodes that took the cold leaders then
  sent as much as the hot nodes had: 45 against 46 MB/s at 2.4 million/s. The link is the limit more often than the CPU.
- **Assuming equal machines.** On six machines, that version moved a payroll leader and 15 cold ones to the two whose hosts stole 1.3 cores.
  Their links carried about 90 MB/s at a round trip of 40 ms, and the worst stream was 72% on time at 7.2 million/s, where the old rule had 89%.
  The kill also hit another node than in that run. A node's records now count 20% more with each report of slow commits, up to 60%.
- **Moving hot leaders off slow nodes too.** At twice the rate that the links carry, payroll's goodput dipped by half for seconds, and its p99 was
  6 to 12 s against 2.8 s. Slowness now moves only cold leaders.
- **Planning after every report.** That overload had over 100 handovers in 20 s, and 96% to 99.5% of the transfers between cold shards were on
  time, against 99.7%. Cold leaders now stay for 5 s after a plan, and while most nodes have slow commits.
- **Comparing moving averages of different ages.** While they rise, a report that is one second newer has up to twice the load, and a merchant's
  leader moved onto a payroll node. Each average is now carried on to the time of the plan.
- **One pass, coldest first.** The cold leaders filled the node that a second hot leader needed. Hot leaders are now judged first, without the cold ones.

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

## Total load on separate machines: no gain shown

Six nodes in network namespaces, each limited to 55 MB/s, ran payday at 2.4 million/s with the kill. The worst stream was 94.3% on time with the old rule
and 98.9% with the first version of the new one, in one run each on a busy machine.

On six real machines the hosts decided more than the rule did. Each line is one run of 60 s, and only the last two shared their machines.

| Rule | Million/s | Worst stream | What fell behind |
|---|---|---|---|
| Old | 7.2 | 93.3% | One payroll shard, when its node outgrew its touched memory (page-faults.md) |
| New | 7.2 | 98.1% | Cold shards, twice for 7 s, on a node whose links had a round trip of 50 to 100 ms |
| New | 6.6 | 83.6% | Three shards that had nodes 1 and 4 in common |
| New | 6.0 | 100%, p99 297 ms | Nothing |
| New | 6.0 | 69.0% | The leaders on a node whose link fell to 60 MB/s at 20 s |

The third run may have been my own fault. I had kept a lagging follower on the lane of large appends, since a change of lane overtakes what is in flight. But
it never had nothing in flight, so its backlog stayed ahead of other shards' appends. It now gets one append at a time until it has changed lanes.

The last run shows what is left. A leader moves only if its shard has converged and a follower is nearly caught up, which a saturated link prevents, so two cold
leaders credited almost nothing for 25 s. A hot leader never leaves a slow node. Both need a handover that first stops proposing and lets one follower catch up.

## Cold leaders stay

Payday at 2.4 million/s had 88 to 143 elections, against 11 to 22 before the rule of total load, and 12 with cold moves switched off. The rule moved up
to 32 cold leaders per plan, again at the kill, and again at the return. If shard 0's leader was among them, the new controller had no
settling time and no averages, took the cluster for idle, and moved them back. No gain of the rule was ever shown on real machines.

| Option | Verdict |
|---|---|
| Never move a cold leader | A new node would lead nothing |
| Move them once the imbalance has lasted minutes | It hides the elections from a short benchmark, and a real payday still has them |
| Move them off a node that is slow, or that leads a third more shards than the target, and never during an outage | Built. Total load still chooses the target |

The cost is that two hot shards can again leave the busiest node about 22% above the mean, until its commits slow down. One run at 1.2 million/s, starved at a load
average of 300, had 19 elections, of which the kill caused 11. Of the earlier rule, one at 2.4 million/s and a load of 100 had 62.

## Details as of `6731f75a`

### Automatic moves

The placement is reviewed once a second. In order of priority, the cluster:

1. rebuilds the replicas of a node that has been silent for 5 minutes (`dead_node_timeout_ms`), if their shards still have a majority;
2. moves replicas off draining nodes and off a majority of full disks, and adds or removes replicas to reach the replica count;
3. spreads each shard over the zones, keeps it within a copyset, and evens out the replica counts;
4. moves the leaders of busy shards apart. Other leaders move only to even out the leader counts or to relieve a node whose commits are slow, and not while a node is down.

A new replica catches up without a vote, and only then replaces the old one. At most one shard per
two nodes, or four if that is more, is moving or lagging before further moves wait. So a node that is
down, but not yet for 5 minutes, can hold up a drain or a higher replica count, though not a rebuild. A node that is silent, or whose disk is full or
stalled, receives a replica only if no other can. Replicas do not move because of load.

### Drain a node

```sh
bursa cluster drain-node 2
```

It returns once every shard has a leader and none has a replica on the node. With `--no-wait`, or after Ctrl-C, the drain
goes on in the background. `--cancel` ends it, and a command that still waits then exits with 1. It is refused if, for 5 s, any shard has no leader or one of the node's
shards has no caught-up majority without it. It is also refused if a replica of this or another draining node would have
no node to go to.

### Remove a node

```sh
bursa cluster remove-node 2
```

The node must be drained or down. Its peers refuse it from then on, and its id is never used again.
The replicas of a node that is down are all rebuilt elsewhere at once. Removal is refused while any
shard has no leader, if a majority depends on the node, or if no other node can take its replicas:
in a cluster of three, add the replacement first, and wait until it is ready. Only voters that the command reaches count toward a majority.
If a replica is moving to the node while another voter is down, the command first redirects that move, and then checks that the node got no vote.
The move stays redirected if that check refuses.
It is also refused while the node has a retained history, of which `drain-node` warns. For a node that is
down, the shards' logs tell; pass `--accept-data-loss` if its disk is gone.
A removed node that still runs answers `/readyz` with 503; stop it. `bursa up` does not start it.

The command also lists the node under `removed_nodes` in the `client.toml` that it used. Clients cannot trust a node to report its own removal, so copy that line to your other
clients' files: the command line and the Rust and Python clients then send their token to no holder of that node's
certificate. Without the line, the command line and the Rust client refuse it only once they have the cluster map.
