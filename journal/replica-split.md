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

## The second split

The first split left one type that every feature added methods to. Each of its files was an `impl ShardExecutor`,
so a file's name said what it did, but nothing limited what it could change, and none of it could be tested without
a whole node.

| `ShardExecutor` | Before | After |
|---|---|---|
| Fields | 26 | 15 |
| Methods | 235 | 140 |
| Files | 28 | 14 |
| Lines | 5,385 | 2,701 |

| Part | Takes | Gives |
|---|---|---|
| `HistoryMaintainer` | A `ReplicaView`: the state machine, the term, and whether the replica leads | `MaintenanceAction`s and file jobs |
| `ShardPipeline` | A `PipelineContext`: the state machine, and Raft for proposals | Responses, messages and jobs in the `ReplicaOutput` |
| `ConsensusReplica` | The id index's state, and whether a snapshot is installed | Records and messages in the `ReplicaOutput` |

The maintainer has its own action type, because two of its actions need the executor: a proposal and a checkpoint.
The other two parts are on the commit path, and write to the replica's output directly, since a second list would
move every response twice.

### How it was checked

`bursa simulate --seed N --json` prints a digest of the history and every counter. Seeds 1 to 300 had to give the
same report before and after each step. At the first step, 106 of them evicted segments, 36 repaired pages, 2 repaired
objects and 164 merged the id index.

One attempt failed that check, on seeds 53, 123 and 185. It called `update_leadership` after every tick and every
poll of an early campaign, on the guess that the call is idempotent. It is not: `enter_term_without_vote` changes the
term without one, so an extra call can start the election's grace period earlier, and draw its jitter earlier. Now
`tick_raft` and `poll_early_campaign` return whether the call is due. Seeds 1 to 50 would have missed this.

### What was not done

- **The maintainer is a module and not a crate.** It needs the node's context, permits, bulk budget and
  `Checkpoint`, which would all have had to move to a crate below both.
- **The parts call each other through the executor, on one thread at a time.** A large entry still holds the whole
  executor, heartbeats included. Separate threads would change the order of effects, so the check above could not
  cover that step.
- **Snapshots, rejoining, disposal and divergence stay in the executor.** Each needs Raft, the state machine and the
  files together, and they use `ConsensusReplica`'s `raft` and `state` as public fields.
- **The two fair queues stay,** and the replica's is now `LookupQueue`. They shared only a name: `budget::FairQueue`
  pops whole items, while this one serves part of a request, removes requests, and finds the one to displace.
  `budget` also depends on tokio, which the core must not.
- **`logging.rs` stays.** The guard of `tracing-appender` prints to standard output if its queue is full at exit, which
  blocks when both streams are one unread pipe.
- **`http_connector.rs` stays.** It parses with `httparse` and `http` already. An HTTP client would replace about 35
  lines, and the rest is discovery and the check of a node's certificate before the token is sent.
- **The ledger does not use `Record::get_postings`.** The leader changes a balance through the index that its check
  of funds has found, and applying checks an invariant and updates the digest per balance. A loop over postings would
  repeat the lookup or lose the checks. This was judged from the code, and not measured.

## The third split

One import circle held 28 of the 43 top-level modules, and the executor had grown back to 164 methods in 14 files.

| Edge | Removed by |
|---|---|
| Constants and small types that lived in their first user | Modules of their own: `timing`, `lane`, `job_class`, `wal_status`, `snapshot_name` |
| `ReplicaOutput` runs jobs, whose results named the executor's and the pipeline's types | `shard_outcome`, below both |
| The state machine read the node's context to judge tokens | Those methods are the context's |

A `ReplicaOutput` that is generic in its job results would have put a type parameter on every function of `ConsensusReplica`. A separate
list of jobs would have changed the order of effects, and so every seed.

Verification, rejoining and the rest all call the same few operations: follow Raft's role, write the state, leave consensus. Those are now
`LocalReplica`, and each part takes it as an argument and keeps its own state private. A call in the other direction became a return
value: the held messages of a confirmed leader, the replica that replaces this one, the nodes whose process was superseded. `LocalReplica`'s
fields are public, so this limits who calls whom, and not what a part can change in the replica.

Seeds 0 to 149 gave the same JSON report before and after, and four seeds the same trace.

## Details as of `6731f75a`

### One replica

`ShardExecutor` only routes inputs and orders polls. It holds a `LocalReplica`, which owns the state machine and keeps these in step with it:

| Part | Job | Must not know |
|---|---|---|
| `ConsensusReplica` | Raft, elections, membership, flow control to followers, log repair, readiness | The ledger, the history |
| `ShardPipeline` | One term of leadership: requests, tokens, id prefetch, entries, changes to the cluster map | Elections, recovery, files |
| `HistoryMaintainer` | The id index, the archive, scrubbing, repair of segments, backups | Raft, requests |
| `CatchUp` | Both ends of a snapshot transfer | Requests, recovery |

The other parts act on the `LocalReplica`, which knows none of them:

| Module | Job |
|---|---|
| `verifier` | Compares the replica with its peers after a reboot, and ignores superseded processes |
| `leader_check` | Takes nothing from a new leader until that has confirmed the replica's commits |
| `peer_check` | Holds requests until the other shards have confirmed a restarted one |
| `epoch_guard` | Stops a replica that meets a later recovery epoch |
| `rejoin`, `cleanup`, `retention_log` | Ask for readmission, and discard or retain the old state |
| `shard_recovery` | Fences the replica, and restarts the shard from it |
| `read_service` | Confirms and answers reads |
| `follower_delivery` | Delivers receipts while the shard cannot commit |

The crate's top-level modules have no import circle, which `crates/replica/tests/imports.rs` checks.
