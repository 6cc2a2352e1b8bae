# What `healthy` means

## Problem

Erasing one node at a time, each time after `healthy`, left shards without a leader within 7 erases,
in 4 of 4 runs. A promotion passes through a joint configuration. The new replica reported itself as
a voter once it had applied the first half, while the erased id still counted in the old majority.
Erasing a second node then left that majority one of three.

The simulator had missed it because it used a stricter definition of its own. The command line, the
tests and the simulator now call one function, `ClusterHealth::new`.

## The definition

The leader's view alone is not enough: for a second it still counts an erased replica as live. The
nodes' views alone are not enough either, since statuses are not taken at one moment, and a follower
does not know that its answers fail to arrive. So a shard is healthy if the leader sees exactly the
placed nodes as caught-up voters, and each of them reports the same term and the same voter *ids*.

200 erases in turn on 3 real nodes with 64 shards, each at the first healthy poll, took 166 s on a
busy machine and cost no leader.

## Readiness

`/readyz` must not depend on a third node, or one failure would empty a load balancer. Waiting until
every voter knows the membership was rejected for that reason. A replica is ready once it counts in
every majority and has that on disk. Another replica's promotion does not affect it.

It used to turn unready for each election. It now has 3 s of grace, but only while it hears from a
majority, so a node that is cut off turns unready as early as before.

## `healthy` covers every kind of transfer

The definition above counted voters only. With the archive down, a wiped preferred leader led again without its id index,
every new random id got `unknown`, and the status was `healthy`. Going through what else can stop a payment gave five more
conditions: a closed shard, a halted pair (only the command line knew), full disks, an archive error, and overdue receipts,
which is how a broken path between two shards' leaders shows. The verdict moved into `ClusterHealth`, so the command line, the
API and the simulator cannot differ.

| Question | Options | Choice |
|---|---|---|
| One of three replicas lacks its index | Healthy, since any one failure leaves an index; or degraded | Degraded. A rebuild is not finished, and `status --wait` gates the next erase. |
| The archive is down, and all indexes are complete | Healthy; degraded | Degraded. An id that is as old as archived history cannot be checked. |
| A zone's failure would stop shards | Part of the verdict; a line of its own | Its own line. Two-zone clusters would otherwise never finish a rolling restart. |

## A replica without its id index

The node-wide `can_lead` flag already covered an index that was over 32 segments behind. Below that threshold a single
unindexed segment in the archive was enough to fail every random id, and the flag did not affect elections. The state is now
per shard, in the health message: complete, behind or missing.

Refusing to campaign was rejected: the replica may have the longest log, and then nobody else can win. It skips the early
campaign, ranks last at the timeout, and hands over if it wins.

Eviction stopped for three reasons, and the first guess covered only one. It waited for the first unindexed segment, even one
that was not local. A missing object was not classed as damage, so the flush failed the whole gap. And each retry joined the
failed gap with the later ones, and started at the missing segment again. Local segments are now indexed first, and a damaged
one keeps a gap of its own.

## A wiped node and its first map

A node with an old map receives packets from members that it does not know, but has no address to answer to, so the
member never learns that the map is old. Putting addresses into the health message would have given the transport a second
source of them. Instead a member sends its map once a second to a silent peer with a lower id; only those can lack it.

## Details as of `6731f75a`

### Health

`bursa status` gives one of four verdicts. `--wait 10m` waits for one of the first two. Use it before you stop, erase or
restore the next node; no further delay is needed.

| Verdict | Meaning |
|---|---|
| `healthy` | Every kind of transfer can be paid now, and still can after any one node fails or loses its disk, or any two with five replicas |
| `no_redundancy` | Nothing is wrong, but with one or two nodes the cluster survives no failure |
| `degraded` | Every shard takes transfers, but some may fail now or after one more failure. The notes below the tables name the cause. |
| `unavailable` | A shard has no leader, is closed by a recovery, has halted a pair, or has no disk space. The exit code is 1. |

`healthy` requires all of these. Congestion and overload do not affect it.

- Every node is ready, has no fault, has a working disk with free space, and can use the archive if there is one. A node is `disk_stalled` while a
  WAL write hangs, or once writes of its segments, snapshots, `node` file or cluster map have kept failing for 3 s, as without a free inode.
- Each shard's members are the placed nodes, all are caught-up voters, and each of them knows that.
- Every replica has its id index, and no file or archived object is known to be damaged.
- No receipt is unacknowledged after twice the delay bound.

A rebuilt replica reads its id index from the archive. Until it has, it votes, but leads only if no replica with an index
can. If it has the longest log, it wins the election and hands over once a peer has caught up.

`/readyz` is for load balancers. It is 200 while each replica of the node is a committed, caught-up voter. It stays 200
while another node is down and through the election that follows, for up to 3 s without a leader. It is 503 once the node
hears from no majority, or is much slower than its peers. A node that has no replica assigned is ready while it hears from any other member.

### Zones

The verdict is about one node. If nodes have zones, the `zones` line says `any one may fail`, or names each zone whose
failure would now stop shards, as in `losing east stops 32 shard(s)`. That happens while a node is down, and for good with
fewer than three zones; `drain-node` then prints a warning. With `--json`, see `survives_zone_failure` and `critical_zones`.
