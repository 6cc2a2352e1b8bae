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
