# Duplicated nodes, and images from before a cluster grew

An independent check of the verification on real nodes found two faults that the simulator cannot show, since both lie in the
admission of peer processes. It also replaced a weak part of the promise check.

## A copy that never got a reply

An image of node 0 started at that node's address while the original was paused with SIGSTOP. The peers admitted the copy, and it was
still unverified after 75 s. Their outgoing connections led to the original, whose kernel acknowledged every packet, so no timeout fired. An
original that still runs at a former address would hold them for good.

| Option | Verdict |
|---|---|
| Close a connection that gets no answer for some time | Another timer, and packet links have no answers |
| Compare remote addresses | They are equal behind NAT or a service address |
| Close all connections to a peer at each admission | Each ordinary restart would also break the new connections, and their requests |
| The accepting process sends its id, and a connection fails once another id is admitted | Chosen. It costs 8 bytes per handshake, and covers packet links, gateways and tunnels. |

Afterwards, 11 duplications in a row ended healthy. The longest pause was 0.9 s in the 7 that kept a majority up.

## The only node's image

A cluster grew from one node to three. Node 0 then started first, on an image from before that. Its only voter is itself, so it was verified at
once and served a balance without two confirmed payments. No node can avoid that much: a rebooted single node has the same disk and hears the same
silence. But it never ended. A node hears an unlisted peer only while it lacks a token lease, and this one renewed its own lease.

The first fix only let a node with a single-replica shard hear unlisted peers. That was worse. As shard 0's leader, the image superseded the real
map with its own. The real leaders then began to remove voters, and two replicas applied the other history's entries and stopped on their digests.

Verifying again does not work either. A comparison orders logs by term and applied index, which mean nothing between two forks.

Chosen: if the committed map places shard 0 on this node alone, no other log can have added nodes. A peer's map with more nodes, and without an
earlier recovery than this log's, therefore proves a rollback. Shard 0's leader decides that, since only it knows that it has applied its whole log. All
replicas of the node then count as replaced, and report no state. The existing disposal does the rest: it rebuilds a replica whose events
the real history contains, and stops the shard as `diverged` otherwise. In four runs the fork ended within 3 s of the other nodes' start.

That fix still compared versions. After 12 token creations on the image, its map had the higher one. It then ignored the map of rebooted peers and
served the fork for good, and restarted peers adopted its placement and began to remove their voters. A map with one member now becomes unverified when
it meets more nodes at a version that it has reached. The real leader supersedes it, and its revocations are kept.

Still open: an image from the seconds between `add-node` and the first placement change lists the new nodes, so nothing proves the rollback.
In three runs, every shard stopped at the first contact and needed `recover-shard`. It is a race, so it has no expected failure: a shard stopped in 1 of 16
runs of a test on real nodes, and in 13 of 16 after 20 token creations on the image. The other runs ended healthy, with the real history.

The cost: a drill on a copy of a one-node cluster can stop the live node, if the drill adds a node that reaches the live address.

## Several entries in flight

`bursts` offered the load for that state, but could not see it. Two metrics now show it, and `pipelined_records_min = 1` makes it usual under the
whole wallet and payroll load. Polling the gauge and then killing would race with the commit, so `pipeline` pauses the followers first. Two rounds
on five nodes had 25,282 entries behind another in flight, 30 faults in that state and 184,474 operations, with no violation.
