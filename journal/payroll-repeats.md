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

## Details as of `6731f75a`

### Command line

```sh
bursa payroll run january.csv --from @acme --batch 2027-01 --expected-total 7400.50
```

| Action | Does |
|---|---|
| `check` | Lists every problem with its line number. Changes nothing |
| `run` | Does the same check, has the shard pay the pending rows, and waits for them |
| `status` | Reads each row's result from the ledger |
| `list`, `show`, `cancel` | Need no file. They print the payer's batches with their latest runs, print one, or stop one that is scheduled or paying |

| Flag | Meaning |
|---|---|
| `--expected-rows N`, `--expected-total X` | Control totals. A mismatch stops the command |
| `--skip-line 1,2,40` | Skips those rows |
| `--column amount="Net Pay"` | Reads a column under another header. `--column account=` ignores one |
| `--decimal-separator point` or `comma` | How to read `1,234` |
| `--sheet NAME` | The worksheet, if several could hold payments |
| `--trust-columns` | `100,40` is two cells, and ignored numbers are not a second row. Account ids of 16 digits that end with 0 are not rounded. |
| `--results FILE` | Writes every row's result as CSV. `--json` also lists them |
| `--max-fee X` | The highest congestion fee per row. Default 0 |
| `--allow-partial` | Pays despite unknown or closed payees, a frozen payer, too little money, or rows that were paid with other values. Overrides no guard |
| `--stall-timeout 30s` | Cancels the unpaid rows once none has settled for this long |

Ctrl-C or `SIGTERM` cancels the unpaid rows, writes the results and exits with 130. After a second signal or a kill, the shard may continue. Repeat the command to resume;
it first waits for the batch's unfinished run, and never cancels one that was committed over HTTP. Stopping one of two concurrent commands leaves the other paying, and `payroll cancel` stops both.

| `status` | Meaning | Exit code |
|---|---|---|
| `credited`, `saved` | Paid. A `saved` row's credit will follow | 0 |
| `pending` | Not sent. With `unknown_external_id`, the payee was not found | 1 |
| `rejected` | Refused for good, with a reason. `payee_already_paid` and `batch_not_open` are not recorded: a concurrent run or a recovery came first, so run again to see why | 1 |
| `retry_later` | Unpaid at the stall timeout. Run again, perhaps with `--max-fee` | 3 |
| `unknown` | The payer's shard did not answer. Run again | 4 |

The command exits with its rows' highest code. A malformed file gives 1 from `check`, and 2 otherwise. The `--results` file is escaped, replaced atomically once
the rows are looked up, and is itself a payroll file for the same batch.

If a payee's shard does not answer within the timeout, `run` and a commit go on without checking that it exists. They pay nobody if they cannot look up an `external_id`.
Ids that are plain numbers need every shard, and decimal, non-ASCII or padded ones need the shards of their other spellings.

### Guards

Another name or reference gives new ids. So the shard also records each batch, and each debit claims its payee in the same log entry. The first three guards also hold for concurrent runs.

| Refused | Override |
|---|---|
| A name that differs from an earlier batch's only in case, spacing, punctuation, leading zeros or invisible characters | `--allow-similar-name` |
| Pending rows whose payees and amounts match at least half of the smaller of them and another batch, which is unfinished or was active within a day | `--allow-same-content` |
| A second payment to a payee in one batch | `--allow-repeated-payee` |
| Pending rows after a recovery | `--pay-pending`, which `--retry-rejected` implies |
| New or changed rows for a batch that has been inactive for over a day | `--reopen` |
| An `external_id` that may be a rewritten form of another account's: `123` beside `00123` or `+123`, `1.1` beside `1.10`, two encodings of `é`, or `"ann "` beside `ann` | Give the `account` too |
| A file whose rows were all paid over a day ago, or whose batch is scheduled | None |

Resuming with the same rows needs no override again, except after a day or to retry rejected rows. A guard expires only once both the shard's clock and its count of blocks show that its time has passed.

Rows that 0.1.0 paid keep their ids, and running their file adopts the batch. Batches of 0.1.0 and 0.2.0 are compared through the payer's statement, which may need the archive for a day after an upgrade.
