# The serial time of a payroll leader

A shard has one entry in flight, so building, replicating and applying run in turn. On separate
machines, with entries of 57,000 to 128,000 transfers, they took 250 to 330, 240 and 95 ns per
transfer. Ten million transfers/s needs a sum under 450 ns, which leaves about 100 ns for building.

`examples/hot_leader.rs` in the ledger crate models that leader: entries of 100,000 in requests of
2,000, half from one payer and half from 1,000, payees on 64 shards, 1% resends, a real history.
Every figure here is from a 32-core virtual machine at a load average of 45 to 65, on which one
binary's times varied by a factor of 2 within minutes. Only runs that were alternated compare.
The example prints the leader's digest, which covers each entry's bytes. It never changed.

## Roofline

Estimates for one core at about 3 GHz, per transfer:

| Step | Work | Floor |
|---|---|---|
| Build | Reads 48 bytes; writes 57 of records, 40 of results, 16 of watchers, 18 of entry | 18 ns at 10 GB/s |
| | Three hash probes, admission and seven packed columns: about 300 instructions | 35 ns at 3 per cycle |
| | 1% resends, each of which reads a 5 KB block from DRAM | 5 ns |
| Apply | Unpacks, debits, writes 64 bytes of outbox, seals and indexes: about 200 instructions | 22 ns |
| Complete | Reads the watcher and the outbox element, writes 44 bytes | 6 ns at 20 GB/s |

## Result

Nanoseconds per transfer, three alternated runs each, in the quietest minute:

| Step | Before | `d1727c1` | `bafae6c` |
|---|---|---|---|
| Build | 130, 131, 145 | 83, 84, 90 | 69, 72, 113 |
| Apply, with the history | 37, 38, 39 | 37, 38, 41 | 33, 34, 36 |
| Complete | 9.4 to 9.9 | 9.2 to 9.3 | 6.2 to 7.0 |
| Encode the deliveries | 5.0 to 5.3 | 6.4 to 7.0 | 6.0 to 6.5 |
| Decode and queue them | 16.8 to 17.5 | 12.8 to 14.2 | 12.6 to 14.1 |
| Index and encode the segment | 23 | 22 to 23 | 19 to 21 |

The 113 is explained under "What failed". In a busier minute, the final code built in 98, 106 and
114 ns against 180, 222 and 288, and applied in 45 to 49 against 53 to 72.

With uniform payers and no history (`examples/throughput.rs`), entries of 250 and 4,000 transfers
cost the same as before within the noise, and entries of 5 cost about 15% less to build.

## Each change

The changes went in as groups, so each figure is the time of the affected functions in one profile
before and one after, in a busy minute. Differences under 3 ns are noise.

| Change | Before | After |
|---|---|---|
| The entry's id table uses linear probing with a prefetch, in place of `hashbrown` | 55 | 25 |
| Records are columns, a `WaitingAttempt` is built only to wait, and a payer is looked up once | 112 | 76 |
| A resend prefetches its block, and derives one sequence instead of 256 | 47 | 18 |
| Older segments share one pass over the probes, and a full selection is not copied | 18 | 12 |
| Deliveries are column lists: unpacked in bulk, and plain rows below 32 receipts | 17 | 12 |
| The balance overlay uses linear probing with a prefetch | 70 | 58 to 66 |
| The decision has one call site, so that it is inlined in its loop | 84 | 77 |
| Credits are reported in runs of one request | 12.4 to 14.5 | 9.5 to 11.5 |
| First sequences are found without a branch (both ends of the transfer) | 21 | 17 |
| Id hashes use vector instructions, in the indexer and in the leader's tables | 29 | about 15 |

The hottest instruction of the old loop was a 16-byte load of an `Attempt` that had just been
written in parts. Such a load cannot be forwarded, so it waits for all earlier stores, including
those that miss the cache. The first version of the inlined decision had the same stall on an
`Option` of a payroll claim: 1.1% of a whole cluster's CPU time, and invisible in the example.

## What failed

- **`foldhash::fast` with linear probing.** Two processes of 19 built 20% and 45% slower, relative to
  their other steps. The likely cause is a per-process seed that maps evenly spaced account ids to
  runs of slots. With `foldhash::quality`, none of 16 did, at no measurable cost.
- **Wrong guess: the overlay's lookups were the largest cost.** They had 21 ns of samples, but most
  of that moved to the next load when the table changed. The loop is now limited by its instruction
  count, spread over some 300 instructions.
- **Pushing a default element and then assigning it**, to avoid the stall above in the outbox. The
  example shows no gain by itself: `push_back_mut` is still called, and waits for the cache line.
- **Prefetching a whole block for a resend** only halved its parse time. The rest is presumably the
  bandwidth of one core.
- **The first example** gave all ids of an entry one timestamp, so the range check spared every probe
  of the history. Requests now have ages of up to 100 ms.

## The whole node

Six nodes at 2.1 million transfers/s, by share of their CPU time:

| | Before | `bafae6c` |
|---|---|---|
| Deciding (`build_entry` and its closure) | 7.7% | 5.2% |
| `Ledger::apply` with its prefetch loop, and credits | 7.9% | 8.6% |
| Sealing blocks | 3.5% | 2.5% |
| The allocator | about 6% | 7.2% |
| `memmove` | 4.6% | 5.2% |

The profile is flat: no caller of `memmove` has over 0.6%, and only sealing had over 0.6% of the
allocator's time (1.1%). It now reuses its buffers. A fifth of `Ledger::apply` is one prefetch of
payers' balances, which waits for memory or for the page table. So this work raises the limit of a
hot shard, but by the profile it saves under a tenth of the total CPU time.

Alternated runs cannot resolve that. Transfers per CPU-second, before and after, were 481,000 and
432,000; 411,000 and 400,000; 348,000 and 466,000; 474,000 and 515,000. The load average reached 89,
and the later binary also has half an hour of other changes.

## Not built

- **Receipts that stay encoded from the message to the entry.** An entry has one frame per column, so
  they must be unpacked and packed again anyway, and the running checksum reads every field. It
  would save two copies, about 8 ns, and move the encoding into the leader's serial time.
- **A second loop for ordinary transfers**, without the admission rules. Perhaps 20 ns, for a second
  copy of the rules that decide whether money moves.
- **Prefetching the next batch's balances while one is applied.** An estimated 5 ns per credit.
