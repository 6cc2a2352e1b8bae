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
