# The load generator and the checker

## Problem

Every transfer of a run must be checked, at up to 5 million per second for 60 s on one machine, and
on 1,000 one-core machines that also run nodes and share no disk. The obvious design logs each
transfer and joins the log with the events by id. A transfer is 48 bytes and its outcome and three
times about 40 more, so 300 million of them need 26 GB before the hash table, and the join needs
every shard's events in one process. That design was rejected on this arithmetic and never built.

## Decisions

**A transfer is a pure function of (seed, source shard, stream, index).** The checker regenerates
it, so only the outcome is stored: 24 bytes. Any machine can generate any shard's load. This needs
the source distribution conditioned on a shard. A shard holds every k-th rank of a Zipf
distribution, which is a Zipf distribution with a fractional offset; hence `zipf.rs` instead of a
library sampler. The cost: each shard sends its expected share at stratified times, which is
smoother than Poisson arrivals.

**The id encodes the position.** A counter in the id would do that too, but it would compress to
nothing and hash without collisions, which flatters the ledger. The low 62 bits are instead a keyed
Feistel permutation of the position. The key includes the start time, so a second run with the same
seed on the same cluster sends the same transfers under new ids.

**Shards are checked independently.** Each end of a pair checks its own sequence. Across ends, the
checker sums a hash of each receipt, sequence included: plus for a debit, minus for a credit. Two
gapless sequences whose sums cancel are equal, barring a 64-bit collision. Sums add across
machines, and folding all pairs into one sum keeps the verdict.

**Parts synchronize by time only.** A barrier through the ledger (marker accounts) was considered
and dropped, since it writes to the system under test. The cost is idle time: each part waits out the
whole drain timeout.

**The delay bound is checked twice.** The bound counts from a receipt's arrival, which leaves no
event, so the shard's own figure cannot be verified exactly. The second check joins debit times with
credit heights, run-length encoded, and allows 2 s for the handover. It needs known clocks and
faults, so on an existing cluster it only reports.

## Measurements

One thread, `payday.toml` at scale 4, no network; nanoseconds of CPU per transfer, three alternating
runs on a busy 32-core machine. Shard 3 is a payroll shard; shard 5 is an ordinary one, whose payers
miss the cache.

| Step | Binary search for the block | Proportional estimate first |
|---|---|---|
| Generate and log, shard 3 | 174, 185, 179 | 178, 126, 115 |
| Generate and log, shard 5 | 236, 225, 146 | 236, 214, 124 |
| Check a debit, shard 3 | 217, 218, 210 | 233, 135, 144 |
| Check a debit, shard 5 | 471, 394, 314 | 428, 383, 270 |
| Latency tally, shard 3 | 79, 81, 55 | 65, 51, 41 |

The search for a transfer's block was 12% of the check's profile. The estimate was faster in all
tally runs; elsewhere the noise is as large as the gain.

With the client, TLS and sockets, the generator used 37 CPU-seconds for 46.8 million transfers
(0.8 µs each) on 64 machines with a 25 ms send interval.

## Wrong guesses and bugs

- **Per-transfer work was not the cost; requests were.** The first sender sent each shard a request
  every 2 ms unless 64 were open. At 150,000 transfers/s that is up to 32,000 requests/s of 5
  transfers each, and the generator used 90 CPU-seconds on `payday.toml`, 10 µs per transfer. The
  interval now grows with every 8 open requests. Results from before that change are not comparable.
- **Parts were assigned shards by index.** Placement shuffles leaders, so nearly all load would have
  crossed the network. Parts now follow the preferred leader.
- **A false lost credit, twice.** The first 64-machine run reported one debit without a credit,
  although its client had been told `credited`. That cluster had started late, so the guess was clock
  skew, and parts were made to fail unless they have a second to spare. The guess was wrong: the same
  report came back on 1,000 machines. The clock reads zero before the start, so a transfer that was
  due at exactly 0 µs was sent early, into another part's baseline. Regenerating both plans confirmed
  it: each has a transfer at 0 µs with exactly the missing amount (3,471 from shard 10 to 48, and 8).
  The sender now waits for the start. It takes about a million transfers per second to draw one.
- **A late commit passed for a late receipt.** See [the demo's false violations](bugs/demo-reports-false-delay-violations.md).

## Showing that it can fail

`crates/workload/tests/checker` runs a minimal correct ledger, corrupts its history, final state or
answers in one way, and requires the matching evidence. On real nodes, a test sends one transfer
behind the benchmark's back and requires exit code 1.

## Details as of `6731f75a`

### What is checked

The checker shares no logic with the ledger. It replays each shard's events from a baseline that it
reads before the load. Nothing is sampled.

| Promise | Check |
|---|---|
| P1 | Each id has at most one record, which a client sent and which matches every answer. An id that was reported as settled has one. Resends are marked as replayed and never regress. Each pair's credits equal its debits. The replayed state justifies each rejection. No replica stopped or diverged |
| P2 | Sequences have no gap or repeat at either end of a pair, and end at the shard's counters |
| P3 | No replayed balance is negative, each equals the final one, their total is unchanged, and the cluster's audit passes |
| P4 | No block exceeds the quota or the delay bound, and nothing stays in flight. On a local cluster, the bound is also checked from event timestamps, allowing 2 s for a receipt to arrive, or until 10 s after a fault ends. A source that misses a block in that time is allowed that much longer, up to 5 s, since a debit is stamped before its commit |
| P5 | No fee exceeds `max_fee` or the ceiling, local transfers pay none, and a transfer whose every send was refused or shed has no record |

**Reads must be linearizable per shard,** and one that is not violates P1. Each answer must be that of a prefix of the shard's history which holds:

- every event that any client was told of before the read was sent, by a transfer's answer or by a status;
- the prefix of every read of that shard that had been answered by then;
- no transfer that was scheduled after the answer.

A page is compared in every field of every line, and `saved` must not follow `credited`. An interactive run therefore replays the
whole history, requires a record of each prefilled transfer, and reads every final balance.

The generator keeps 4 bytes per transfer, 24 more once it is saved or rejected, and 24 per answered read. It touches that
memory before the load; in a batch workload, the 24 bytes for at most 268 million transfers.
