# Payroll: comparing a run with the payer's recent batches

## Problem

The [batch record](payroll-batches.md) held a digest of each file, which catches only an identical file. 200 rows were paid
twice after one was added and the batch was renamed. A batch of 0.1.0 was paid twice after its references were respelled and one
amount corrected, because the search of the statement also wanted every row to match. That search ran for each payer's first
batch, so it failed while the archive was down, and it slowed small runs.

The rule: refuse if the pending rows match half of the smaller of the two batches. The other batch's unpaid rows count, since an
interrupted run is usually resumed. They are in no history, so they have to be stored.

## Where the rows live

Compared by argument. Only the last was built.

| Option | Why not |
|---|---|
| Read the payer's statement for the last day | No unpaid rows, no batch names, needs the archive, and two runs pass together |
| A fixed-size sketch per batch, such as bottom-k hashes | Three rows out of a million are almost never in the sample, and the count in the message would be an estimate |
| A Bloom filter per batch | About 2 bytes per row against 4 for the exact rows, and it cannot give the size of a batch with several files |
| Exact rows, compared by the shard's leader | Ten million rows would stall the shard, and any token could make it do so |
| **Exact rows as opaque chunks, compared by the client** | Chosen |

A chunk has 16,384 sorted rows as varints, each payee as a distance. Chunks are keyed by the file's digest, so concurrent runs of
one file store the same bytes, and an interrupted upload has no effect: rows count only once `Open` accepts them.

Concurrency is optimistic. Each accepted `Open` raises the payer's revision, and an `Open` that names an older one is refused.
The client then reads only the batches that were opened since. Reading everything again would let a stream of small runs starve a
large one.

The digests remain for two things: they say that a run resumes its batch, and they catch an identical file where no rows are
stored, as for the unpaid rows of a batch of 0.2.0.

## Batches without stored rows

Their debits are only in the history. To spare other payers that read, the shard notes the last time that a payer without stored
rows made a debit with a payroll id. A map by payer was the first plan, but any transfer may have such an id (one in 16 fully
random ones does), so it is 4,096 hashed buckets. A snapshot of an earlier format says nothing, so its own time applies to every payer.

A debit of 0.1.0 names no batch. Comparing a day's debits together misses a small batch beside a large one, and comparing each
entry by itself refuses coincidences. They are compared both together and split at pauses of 200 ms, twice the longest interval between rounds.
Two batches that a script ran back to back can therefore count as one.

The probe for similar names and the search for a retyped reference stay, since they refuse files that are over a day old or have
other amounts. They now run only for payers in a marked bucket.

## Memory

A token for an empty account grew every replica from 42 MiB to 1.1 GiB with claims for random payees: each takes a bitmap of its
own. Records and the new rows could grow the same way, so all three count against one limit per payer.

| Option | Why not |
|---|---|
| Accept claims only for existing accounts | Covers no records or rows, and after a recovery the range of ids is wide |
| One flat limit per payer | Ten million rows need about 60 MiB, and a token may name 16,384 accounts |
| One limit per shard | One tenant stops everybody's payroll |
| Charge each update by its own size | A large run's entries touch the same containers again and again, and would be charged up to 66 bytes per row |
| **A limit that grows with the payer's money, in tiers by the shard's total** | Chosen |

A row pays at least one minor unit, so money bounds the rows that can be real. What a client declares as paid does not count.

Left open: funded accounts can still fill their shard's 1 GiB, at least four of them together. Others then keep 256 KiB each until
those rows expire. Records never expire, so a payer reaches its limit after about 400,000 batches.

## Cost

Release builds on 3 nodes and 64 shards, alternating with 0.2.0, each on a fresh cluster. The 32-core machine had a load average that
fell from 98 to 67 over the six runs, which favours 0.2.0, the second of each pair. A small run's figure is the median of nine.

| Wall time of | With stored rows | 0.2.0 |
|---|---|---|
| 10 rows, on a shard without history | 123, 98, 63 ms | 197, 82, 60 ms |
| 10 rows, after the payer's million rows | 148, 73, 64 ms | 279, 257, 202 ms |
| 1 million rows | 5.9, 4.4, 4.9 s | 6.9, 4.3, 2.8 s |

The first guess was that the statement search explained all of a small run's time. It explains the second row. The command also used
59 to 77 ms of CPU time against about 25 ms for `transfer`, most of it in the kernel, while it started two pools of a thread per core.
A file of up to 64 KiB now runs on one thread. That change was not timed by itself, and no run was on an idle machine.

A batch is downloaded whole, so 10 rows took about 600 ms in the day after the payer's ten million (load average 95). Reading only the
chunks that hold the run's payees would fix that, and was not built.
