# Splitting the replica

One struct held a replica's Raft state, snapshots, files and leadership, and its methods could change the whole
node. Asynchronous id lookups, the archive and worker threads would each have added to it, and no part of it
could run on another thread.

| Part | Owns |
|---|---|
| `ShardExecutor` | One replica. It reads a `NodeContext` and writes a `ReplicaOutput`, and touches nothing else |
| `RaftGroup` | The Raft library, the log in memory, and what is durable |
| `SnapshotSender`, `SnapshotReceiver` | Catching a follower up |
| `FileScheduler` | The order of a replica's file writes |
| `LeaderState` | What exists only during a term of leadership |

The alternative was to keep `&mut` access to the node and put locks around the shared parts. Then the order of
effects would depend on threads, and a seed would no longer determine a run. With an output per replica, the node
merges effects in an order that it chooses.

Limits that replicas share, such as the number of reads in flight, became counted permits in the context.

The client and the server's admission were not split.
