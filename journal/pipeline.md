# Several entries in flight

## Problem

A leader built each entry against applied state, so a shard committed one entry per round trip, disk
sync and apply. A payroll shard needed ever larger entries to keep up, and those cost more per transfer.
On six 8-core machines at 8.1 million transfers/s, af38788 paid 59% to 61% of payroll on time.

## Design

Up to 8 entries of at most 65,536 transfers are in flight. `SpeculativeState` holds what they will do to
ids and balances. The links already count sequences and windows as they build.

- **No rollback.** An entry that does not commit ends the leadership, and the `Leader` is dropped whole.
- **Barriers.** An entry that seals a block, changes an account, starts an audit or halts a pair is
  followed by none until it is applied. All code for those reads applied state only, as before. The cost is
  one drained pipeline per block.
- **Credits in flight** are summed only when a payer seems short of funds, which payroll never is.
- **At any load.** At first a second entry needed 16,384 pending records, to save a WAL write and a packet. But the rounds
  bound those already, and on a long link a transfer waited for a whole commit before its own. Now one record suffices. Entries
  are an eighth of the last commit's latency apart, or a burst would use up the limit of 8 and the next transfer would wait as before.
- **Digests.** An entry that follows one in flight cannot carry the digest of its predecessor's state. The
  first entry of each block does, so a diverged replica stops within a block.

The adaptive entry size of overload.md was deleted: the fixed limit does its job once entries overlap.

## Measurements

`cargo run --release -p bursa-ledger --example hot_leader`, nanoseconds per transfer to build an entry:

| Transfers per entry | 16,384 | 32,768 | 65,536 |
|---|---|---|---|
| Build | 115 | 121 | 132 |

Applying costs about 56 ns. Hashing each id once for all entries in flight took 137 ns to 132.

On the machines, building costs 200 to 350 ns, applying 80 to 130 and completing 12 to 35. The steps of one
shard run one after another, so a payroll leader serves 1.55 million/s on a host with 2 cores of steal, and 1.85
million/s or more on a quiet one. That is the limit now: the busiest node uses 5 of its 8 cores. Building and applying
on two threads, which needs a copy of the balances, was not built.

## Wrong guesses

1. **Backlog credits as barriers.** They seemed rare. But a merchant that falls behind once credits only from
   its backlog, and was then capped at 1.2 million/s, below its load. It never recovered.
2. **A barrier only for receipts whose enqueue is in flight.** With 63 sources served in turn, nearly every entry has
   one. A merchant on a slow host stayed at 0.6 million/s, 40% busy. The leader now keeps its own copy of the backlog,
   40 bytes per receipt, and needs no barrier.
3. **One connection for all appends.** A merchant's 29 to 45 MB/s shared a TCP stream with 20 other shards, and its commits took
   450 ms. Appends of 128 KiB or more have their own lane, which also moves their encryption off the core thread.

## Found on the way

Simulator seed 310 never ended: a follower's delivery closed the gap that its leader's had shown, and the destination
asked for a retransmission forever. The defect was older than the pipeline.
