# Every node's view of its links

## Problem

Verdicts, handovers and replica moves each rested on the leader's view. A leader reaches both ends of a link that is blocked between its followers, so `healthy` was false, a successor without
a quorum was elected every second, and four shards that could never converge used up the limit on copies. The tests had one fault at a time. See the bugs HL3, HL4, HL7, HL8, HL9 and HL12.

## Design

| Question | Chosen | Rejected, and why |
|---|---|---|
| When does a link work? | The peer has echoed a report within 1.2 s plus the distance, and the data lane delivers. That covers both directions, so one node's list is enough | The 250 ms of silence that start an election: the verdict would flicker under load. Any packet: a one-way link would look fine at one end |
| Which links degrade the verdict? | Any within a shard | Only those that cost a majority after a failure: with five replicas, the survivor between the two ends may have the shortest log |
| Who may be handed a leadership? | A voter that reaches a quorum. Unless the leader must leave, it also reaches as many placed nodes | A backoff after a failed handover: each attempt still deposes the leader |
| Does a blocked link move a leader? | Only while a replica move waits for it, after 3 s | Always: that was built first, and broke two tests which require that one bad link causes no election |
| What counts against the limit on copies? | A shard with a placed node that is no voter yet, and that nothing keeps from finishing. Leaders report their members for that | Every shard that has not converged, less those on avoided nodes: a blocked link avoids no node |
| When does a copy get another target? | If both ends report a blocked link to it, or it has been slow for `dead_node_timeout_ms` without a download, and a fit node exists | At once for a slow target: a copy that itself slows its target would start over for ever |
| A disk that hangs for good? | After `dead_node_timeout_ms` its replicas are rebuilt, as for a silent node | Leaving it to the operator: a hung target would hold up its copy without end |

The rejected options were judged by reading, except where the table says that one was built. The lists and members travel from cluster version 9 on. Before that, only the verdict uses the views.

## The simulator's pairs of faults

`fault_pairs.rs` draws two lasting faults on 3 to 9 nodes, with three or five replicas, 50 transfers/s, sometimes an archive, and sometimes a drain. While they last, each shard with a healthy, connected
majority must commit in every 4 s from 10 s on, terms and the map must stay still for 40 s, and lost or draining nodes must lose their votes if healthy nodes can replace them. At a `healthy` verdict it
kills one node, or two of five. The suite runs 40 seeds and those below; `further_seeds` runs any range. With the fixes of the known bugs in place, it found five more:

| Seeds | Bug |
|---|---|
| 6 | [A hung leader that heard only one follower stayed](bugs/hung-leader-beside-blocked-link.md) |
| 43, 241, 430, 438 | [A rebuilt replica that led at once waited 5 s for a dead shard](bugs/rebuilt-leader-waits-for-dead-shard.md) |
| 60, 243; 954 | [With an archive, a move waited for a voter behind either of two blocked links](bugs/archive-successor-behind-blocked-link.md) |
| 913, 1253 | [A copy stayed on a target that was too slow](bugs/copy-stays-on-slow-target.md) |

"Never deployed" is a node that was added. A first draft also left out one of a cluster's first nodes, whose shards then wait, as the manual says: their other disks could be old copies of `init`.

## Limits

- The verdict lags a blocked link by about 1.3 s, and a blocked data lane by about 4.5 s.
- Nodes know only the links within their shards, so a move learns of a blocked link to its target by trying it.
- A replaced node deletes a replica only once every voter knows of the change, since its vote may be needed until then. Beside a dead voter, `drain-node` therefore waits for that one's rebuild.
