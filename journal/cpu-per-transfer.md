# CPU time and bytes per transfer

## Problem

On six machines of 8 vCPUs, payday ends where the node with replicas of all four hot shards runs out of CPU. A transfer cost
about 1,900 ns and 216 written bytes over its replicas; the targets were 1,000 ns and 150 bytes. The profile at 9 M/s is flat:
`Ledger::apply` 6.0%, `build_entry` 4.1%, copies about 7%, unpacking columns 3.3%, the segment indexer 4.5%, and thread switches and
wake-ups about 9%.

**Both targets were missed.** The code changes below save about 110 ns in the functions that they touch, and one codegen unit saves 2 to 3%.
None changes a stored byte, and the bytes written are as before.

## Method

All figures are from one shared 32-core AMD EPYC with AVX-512, at a load average of 40 to 150. Alternate runs of payday at
1.5 M/s gave 250,000, 278,000 and 441,000 credits per CPU-second before, and 324,000, 433,000 and 454,000 after. That shows nothing:
a starved node builds larger entries, and the three highest figures come from runs that did not sustain the rate. So the comparisons run
both versions at the same time, and count `perf` samples by function.

Payday for 12 s at 750,000/s with `--entry-interval-ms 20`, before and after the code changes:

| | Pair 1 | Pair 2 | Pair 3 |
|---|---|---|---|
| Background threads, ns per transfer | 278, 149 | 261, 195 | 293, 237 |
| Unpacking and frame conversion, all threads | 80, 44 | 99, 59 | 115, 71 |
| `apply` and `acknowledge` | 163, 143 | 217, 215 | 297, 277 |
| `load_keys` and `select_accounts`, all threads | 35, 13 | 38, 28 | 44, 34 |
| Credited per CPU-second, thousands | 294, 363 | 297, 300 | 160, 165 |

The rows overlap. Pair 1 was overloaded and its second run wrote less, so it overstates the gain. Pairs 2 and 3 are the evidence:
all node threads together took 100 and 210 ns less, which is 3% of their totals at this low rate.

## What each change gains by itself

Samples are of `cargo bench -p bursa-storage -- segments` at 5 kHz, in two runs with the versions side by side.

| Change | Measured on | Before | After |
|---|---|---|---|
| Unpack with AVX-512, fused with the frame conversion | ns per value, 256 values of 2, 13, 20 and 62 bits | 0.43, 0.38, 0.34, 0.52 | 0.17, 0.20, 0.19, 0.24 |
| Prefetch the next block of a segment | Samples in varint decoding | 593, 632 | 199, 193 |
| Build the segment in the aligned buffer, with that prefetch | Samples in `memmove` | 1,537, 1,487 | 1,023, 1,114 |
| Partition four index entries at a time | ns per entry, in isolation | 2.13 | 1.60 |
| Select accounts without `get_postings` | Samples in `select_accounts` | 1,159, 1,193 | 699, 743 |
| `#[repr(u8)]` kinds, and `credits_payee` as two comparisons | The same | 699, 743 | 299, 383 |
| `settles_id` as two comparisons | Samples in `load_keys` | 1,298, 1,541 | 519, 576 |
| Prefetch the pairs that an entry names | Median ns per applied record, 30, 250 and 2,000 transfers per entry | 206, 59.6, 23.3 | 189, 54.5, 22.3 |
| Reuse the record buffer between entries | The same | 206, 59.6, 23.3 | 200, 58.9, 23.2 |
| One codegen unit | Thousands credited per CPU-second, three pairs | 182, 280, 360 | 186, 290, 370 |

The balances of a snapshot are also encoded without a copy, which was not measured.

Two readings of the profile were wrong. The time in "varint decoding of block trailers" was the first cache miss on each column of a
cold block. And loops that were written to have no branches had them: LLVM compiles `matches!` over non-adjacent variants to a bit test
and a jump, which a mix of debits and credits mispredicts. Only `perf annotate` showed either.

## What failed or was left

| Idea | Result |
|---|---|
| Pack with AVX-512 | 0.82 to 0.43 ns per value at 62 bits, but 0.59 to 0.75 at 2 bits, and no faster on 13 values. Dropped |
| Prefetch balances 16 or 8 records ahead, inside the apply loop | 23.9 and 27.0 ns per record against 20.8 for the separate tight loop |
| Fill the outboxes between the prefetch and the balances | 22.4 against 20.8 |
| Checksum credits between their prefetch and their balances | 2% faster on large entries, 5 to 6% slower on the others |
| Apply in batches of 256 or 64 instead of 128 | 30.0 against 23.3, and no change |
| Prefetch every cache line of a destination's `Outgoing` | 2 to 4% with 30 transfers per entry, and nothing above. Dropped |
| Find a block's first sequences with a bit mask | 893 and 909 samples against 797 and 710 |
| Fat LTO with one codegen unit | 3, 4 and 19% more per CPU-second than thin LTO with 16 units, but a build of 641 s under load, against 257 s for thin LTO with one unit under less |
| `panic = "abort"` | Not tried: a node already aborts, but `bursa simulate` catches panics to report their seed |
| A WAL limit above 768 MiB | Not built. Runs too short for any snapshot write 220 to 227 bytes per transfer too, so snapshots are not the excess. A start reads the whole WAL into memory, so its time and memory would grow with the limit |
| Decode entries as slices of the receive buffer | Not built. It removes one of six copies between two nodes, an estimated 0.4%, and a cached entry would hold a whole buffer |

## What limits it now

- **Bytes.** 5.57 replicated records at 17 bytes in the WAL and 22 in a segment are 217. Reaching 150 needs [writing a block once](write-once.md).
- **Balances.** A quarter of `apply` is one prefetch instruction, which waits for earlier misses on 5 MB of balances per replica.
- **The normal day** did not change: 41,200 and 40,300 per CPU-second at a p50 of 39 ms, and 26,400 and 26,100 at 15 ms. Its cost is per
  round, not per transfer. At 15 ms, 52% is in the kernel, and the WAL thread takes 30%. About 10% is in ext4, mostly in the search for an inode
  for each [marker](restores.md), which skips recently deleted ones. Fewer markers would weaken the detection of restores, so they stay.

## With the statement index

One starved run of payday at 1.2 million/s gave 382,000 per CPU-second; the target is 700,000. In 10 s of its profile, the statement index took about 12% of the nodes'
CPU time (`RowTable::add_changes` 6.0%, `find_next_account` 3.5%), the kernel 16%, copies about 6%, `Ledger::apply` 4.9% and `deduplicate_with` 3.7%. No other
function reached 2.5%. The release profile has since changed: see [build-time.md](build-time.md).

## A last round

Single runs on an idle machine with AVX2: payday for 10 s at 2.4 million/s on tmpfs, and the normal day for 8 s. Differences under 5% are within the noise.

| Change | Payday per CPU-second; p50 | Normal day | Verdict |
|---|---|---|---|
| None (`6731f75a`) | 420,000; 100 ms | 36,000; 12.0 ms | |
| Prefetch the balance tables of the entries in flight and of a local payee; inline the lookup of a balance, `get_postings` and `is_payroll_id` | 449,000; 99 ms | 37,000; 11.8 ms | Kept. They were not measured apart; the misses had been 3% of the profile and the calls 3% |
| Also jemalloc instead of mimalloc | 416,000; 102 ms | 38,300; 11.5 ms | Dropped |
| Also no worker threads | 451,000; 96 ms | | Dropped: a hot shard needs them at higher rates |
| Also rounds of 60 ms | 479,000; 165 ms | | Dropped |

One full payday on the disk gave 438,000 with the second row and 459,000 without, so even that gain is not established. **Both goals are missed.** On the normal day the core's thread is 65% of the
CPU time, the client threads 19% and the WAL thread 16%. Thread switches and the kernel's locks around wake-ups are about a fifth, and no function of the project exceeds 3.1%.
