# Rolling upgrades

## The problem

Nodes of two releases refused each other, so an upgrade stopped the ledger: 13.8 s with 10 million accounts. Node by node,
throughput fell by 97%. There was no way back either, because a node stamped the new format when it opened its WAL.

## Choices

**Who drives finalization.** The first plan had the command send a fence request to each node, and then commit the version.
An interrupted command would have left some nodes fenced and nothing to say so, and the simulator would have tested its own copy of the
command. The command now makes one change, `target_cluster_version` in the map. Nodes store the fence when they see it, and report it in
the message that they already send to shard 0 each second. That needs no new request, and shard 0 checks the binaries in the same
place that orders `add-node`. It costs about two report intervals.

**The barrier.**

| Option | Outcome |
|---|---|
| Use the map entries that each shard already commits for tokens | Rejected on reading: a new cluster's first map is in no log, so its shards would need an artificial second map |
| A new kind of log entry | Rejected on reading: retention, cleanup and recovery replay only ledger entries, and would have missed it |
| A section of an ordinary ledger entry | Chosen. The leader already knows how to let one entry be applied before the next, and the digest covers it |

Every shard starts at version 7, also in a new cluster, whose first entry is then a barrier. A genesis state at the map's version would
have depended on each node's `cluster.json`, which differs for an added node. As a side effect, every test runs the barrier.

**The snapshot's format byte is the cluster version.** A binary sees a later one before it decodes anything. Before, an unknown format was a
decoding error, and so damage, after which the node would have rebuilt the replica over it.

**An empty or old disk has no fence,** and opening it writes. The node therefore asks its peers first, before it listens. The first acceptance
ends the check, so a restart pays one TLS handshake. A running node exits only if it dialed the peer itself and is out of contact: the
first design exited at any refusal, and one drill's disk, on which somebody had rehearsed the upgrade, would have stopped a whole cluster.

**Extensible values.** Postcard has no optional fields. New variants cover messages, entries and operations. The map and the node's status
must also decode in old clients, and an old client's update of the map must not drop fields, so these two have a list of tagged byte strings.

**Pinning the encodings.** Golden bytes for each message would need a sample of some hundred variants, and would miss the ones that nobody
listed. Tracing `Deserialize` stops at the hand-written column codecs. A test instead reads the source, and requires every recorded
struct, variant and operation to be unchanged. A recorded run of one shard covers the hand-written encoders. The price is that a
rename needs an edit of the record.

**Two binaries without a test switch.** Version 8 was opened with no change but its number, so the commit before it is an old binary.

## Measurements

The rolling test, with development builds that differed only in `LATEST`. No transfer failed, and every balance matched. The figure is the longest
time that a batch across all 8 shards took. The machine was very busy (load average 108 to 179 on 32 cores), as the first row shows, so these are upper bounds.

| Step | 3 nodes | 6 nodes |
|---|---|---|
| None | 98 ms | 250 ms |
| SIGTERM and restart | 145 to 289 ms | 251 to 889 ms |
| The same with an empty disk | 149 to 228 ms | 268 to 510 ms |
| Kill of shard 0's leader | 199 to 374 ms | 266 to 459 ms |
| Finalization with that kill | 364 ms | 243 ms |
