# Recovering from lost, old and damaged disks

## Problem

Raft assumes that a replica remembers its votes and acknowledgements. One that does not can elect
a leader that lacks committed entries: commit on A and B, stop A, wipe B, and B and C elect C. The
library does not notice; at best it panics on the next heartbeat.

## A replica that is known to have lost state

It draws a new id, and the leader adds that as a learner and swaps it for the old voter in one
joint change. Clamping the commit index and keeping the id was rejected as unsafe.

The old files are kept until the first message to the new id arrives. A leader sends that only
after committing the learner, which proves that a majority without this replica has everything.
Deleting at once would be simpler, but `--recover` on the wrong node would then destroy a copy
that `recover-shard` might need.

## Noticing an old disk

| Evidence | Catches | Misses |
|---|---|---|
| A peer has persisted a higher (epoch, WAL position) | Any rollback that a reachable peer saw past | The last 0.5 s; peers that are down |
| The identity (inode, ctime) of a file that is written once | Copies and restores of files | Disk images |
| A heartbeat commits beyond the log's end | Whatever a living leader counted on | The rest |

Wrong guess: that comparing marks with *all* peers would clear a copied directory. Marks lag, so A
and B can commit an entry that no mark covers. The comparison must be of logs. A suspect replica
takes the best log among all other voters as a floor, votes only for candidates at or above it, and
blocks its vote in the highest term that it saw. Requiring its own log to reach the floor first
deadlocks when a whole cluster is copied after a crash, since only one replica would qualify.

Second wrong guess: one mark per peer. A node that is wiped while a peer is down starts again at
epoch 1; at its next restart that peer reports epoch 5, and healthy replicas are thrown away. Marks
now carry a random lineage, and only marks of one lineage are compared.

A peer gets no mark of this boot until it has answered this boot's query. An answer that arrives
after the timeout is then still valid evidence.

## Two of three lost

`recover-shard` keeps the survivor's id, because a crash between a new id's WAL record and its
snapshot would orphan the only copy. It jumps to the next multiple of 2^32 in terms. A replica
that returns from an older generation sees that, and rebuilds instead of merging a diverged log.
