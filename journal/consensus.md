# Consensus: the library, and how the ledger uses it

## Problem

A node hosts up to a few hundred Raft replicas over one WAL, the same code must run in a seeded
simulator, and the budget is 2.5 µs of CPU per transfer over all six replicas that touch it.

## The library

The figures in this table come from probes made before the first line of Bursa.

| Option | 200 idle groups | Simulation | Verdict |
|---|---|---|---|
| `raft` 0.7 | 0.8% of a core | Sans-IO; one unseeded draw | Chosen |
| `openraft` 0.10 | 12 to 14%, 5,000 tasks | Needs a deterministic executor | Too costly when idle |
| Our own | not built | Trivial | Joint consensus and pre-vote are where bugs hide |

What `raft` needed, each found by reading its source:

- Its build runs a bundled `protoc`. `patches/protobuf-build` replaces that with a pure-Rust parser.
- Its protobuf version has an unfixed stack overflow. Entries, messages and membership changes use
  our own encoding; a change rides in the entry's `context`, so protobuf never parses input.
- It draws election timeouts from the thread's RNG. We overwrite the draw before each tick, with a
  value that follows the replica's rank in the placement, which also avoids split votes.
- A leader that applies its own removal stays leader and then panics on the next commit. We depose it.
- `become_leader` asserts that the log is persisted, so a replica campaigns only with no write pending.
- A follower's heartbeat response waits for its pending writes, so two slow disks would make
  check-quorum depose a healthy leader. We send it at once when the term is already durable.

## What goes into an entry

| Option | Cost | Verdict |
|---|---|---|
| Requests; every replica decides | Three id lookups per transfer, with disk reads inside `apply` | Not built |
| Decisions, pipelined | A speculative copy of balances, ids and windows, and its rollback | Not built |
| Decisions, one entry in flight | A request waits at most one extra commit | Chosen |

With one entry in flight the leader's applied state is exact when it builds the next. Throughput
does not suffer, since the batch grows with the commit time. Followers never build an id table.

## Reads

Raft's read index avoids a sync, but it is a second confirmation path, and `retry_later` needs
confirmation too. Here every answer waits for the next entry, which under load costs nothing. The
price is that an idle cluster pays one sync per round of reads.

## The log in memory

Serving a lagging follower from the WAL needs an index per group and asynchronous fetches. A
snapshot plus the missing history segments is about as many bytes, and the follower need not apply
them. So the log lives in a bounded memory cache, and the WAL is read only at start.

A snapshot file and the WAL are written independently, so a crash can leave a snapshot beside a
log that conflicts with it. The first idea, to keep the suffix if its terms are not below the
snapshot's, is wrong: figure 8 of the Raft paper gives a conflicting entry with a higher term. A
marker record after each install leaves a window before the marker is durable. Each WAL entry
therefore stores its predecessor's term, and the check needs nothing else.

## One thread

A core per shard group would need a WAL, marks and heartbeats shared between threads, and the
simulator would no longer run what production runs. The estimate was 80 ns per record on the core
thread, against 350 ns available at 3 million transfers/s on 6 nodes, so the core is one thread
and everything else is off it. shard-threads.md has the measurements, and what changed since.
