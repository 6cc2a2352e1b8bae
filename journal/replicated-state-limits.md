# The limits of replicated state

## The problem

Payroll batches had a limit of 1 GiB per shard, and open holds one of about 2 million per shard. A node holds many
shards, so neither bounded a node (EX3), and a floor per payer bypassed the first even within a shard (EX2).

## The limits

| Option | Why not |
|---|---|
| Divide a node's budget by the shard count, or by its replicas | With 64 shards on three nodes a payer would get 8 MiB, so a payroll of a million rows would be refused on an idle cluster. |
| Let a leader count only its own node | That is exact only if every node holds every shard. A follower's other shards can have their leaders elsewhere. |
| Derive the limit from the machine's memory | The same upload would pass or fail by placement. |
| **A constant per node, which each node reports against** | Chosen |

At each tick a node sums the state of its replicas, and sends what it has free to the nodes that share a shard with it.
A leader decides with the least of the reports and its own, and the existing shares per payer apply to that room.
Followers check nothing, so no entry applies differently, and state above a limit still opens.

The reports are a tick old, so a node can pass its limit by what its shards accept in that time. Placement does not look
at the sizes, so a rebuilt replica can take a node past its limit too. Its shards then refuse further growth. An
unreachable node is left out, or a dead one would block uploads until its replicas had moved.

One budget for both kinds would be tighter, but drafts of empty accounts could then block holds.

## Tokens

Shares per payer do not bound a token that has many payers (EX12, EX13).

| Option | Why not |
|---|---|
| Count in the leader's memory | After each failover the token could take its share again. |
| A token gets half of the room | Most ledgers have one backend token, which would lose half of its capacity. |
| Charge a payer's holds to its last token | A busy token would inherit the holds that another one has spread over its payers. |
| Store the token of each page, chunk and record | A token that can write for a payer can fill that payer's own limit anyway. |
| **Store each hold's token and each payer's, and have a token leave an eighth free** | Chosen. Drafts stop at a quarter, so that they can be committed. |

A shard knows only its own state, so each node reports the tokens that have exhausted a share of its room. State from before cluster version 9
has no token until its payer writes again. Several tokens together can still fill a shard, each with seven eighths of the rest.

## The snapshots

Spooling an export to disk would keep a leader with a full disk from moving its replica. So the encoding is a rope in
memory, which shares the buffers of payroll rows with the ledger, and has the rest in parts of 1 MiB. The decoder takes
chunks and frees each. An install therefore writes its file from the decoded state. The bytes are those of 0.4.0.

The first version shared only the payroll rows. With both limits filled, the leader aborted under a cap of 4 GiB when it
exported: two million holds were cloned with their indexes, and then encoded into a buffer that doubled to 432 MiB. The
clone now omits the indexes, and the holds are encoded in parts.

Still copied once: the balances, and the tables of holds if one changes, while a snapshot is encoded, the encoding of everything but payroll
rows, a backup's checkpoint, which is one object, and a retained history.

## The old state of a follower

A follower kept its state until the snapshot was installed, since it may yet be the best copy for a recovery. With 1 GiB
of drafts and two million holds, that aborted it under a cap of 4 GiB. Removing every other copy from the install did not
suffice. Only the last option below was built.

| Option | Why not |
|---|---|
| Free the old state when the install starts | The download, about 1.3 GiB, would still lie beside it. |
| Give the replica up, and rebuild it | It could not vote, so the leader's death during the transfer would stop the shard. |
| Write a checkpoint, and reload that | The install replaces that file before Raft accepts the snapshot, and Raft declines it after a change of term. |
| Drop the whole state machine | A replica without one counts as empty in recoveries, rejoins and leader checks. |
| **Write the ledger to a temporary file, and keep all but its holds and payrolls** | Chosen |

The file is no part of the durable state, so a crash needs no handling. If it turns out unreadable, the replica stops until
its node restarts. A checkpoint would need the reload, so it waits for the install until the WAL has twice its limit.

## Still open

With both limits full on one shard, and a saturated core during the transfer, the leader is the next to run out. It has the
export, up to 700 MiB of log, a checkpoint and a build of the statement index at once. These were tried:

| Variant | Under 70,000 to 170,000 transfers/s during the catch-up |
|---|---|
| The spill alone | Another node aborted during the catch-up in 3 of 3 runs, two of them with an unlimited history cache. |
| The leader postpones its checkpoint too | Both of 2 runs survived the catch-up. One aborted in the rebuild, and the other after the restart, when the WAL's scrubber read 1 GB at once. A longer WAL may have caused that, so this was dropped. |
| Shared tables of holds, and a checkpoint that frees its copy before it writes (kept) | It survived the catch-up with 3.8 GiB, and the leader aborted in the rebuild that followed. Eight shards survived all steps. |

Writing a checkpoint while it is encoded would save another copy of the holds. No run changed holds during a snapshot.

Accounts have no limit per node. On one node, the peak grew by 147 bytes per account with a UUID as its external id (0.6 to
4.0 million accounts), and by 256 with a group of its own (0.6 to 3.4 million).
