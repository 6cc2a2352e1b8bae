# Past measurements

The manual had grown into a record of runs: two versions side by side, figures of commits long replaced, and tables timed on a
machine that was compiling. A reader could not tell which figure described the product. The manual now has the newest figure of
each kind once, with its version, and the runs that it dropped are here as they were published.

Deleting them was rejected, since several are the only evidence for a miss. So was keeping the busy machines' tables with a warning:
their noise is a factor of 2 (interface-timings.md), which is more than most differences in them.

## One machine: 0.2.0 against 0.1.0

### Method

Release builds of 0.2.0, at the commit in each table, and of 0.1.0 (`ccec84b`) ran alternately, three times each, on an
otherwise idle 32-vCPU machine (AMD EPYC, virtual, one disk). Its host has other tenants. The machine ran 6 nodes
and that version's load generator, with 64 shards, 3 replicas, 40 million accounts, fsync, TLS, deduplication and
history. Every transfer was checked, and no run had a violation.

A list gives the three runs in order, and a range covers all three. CPU time is that of the nodes during the load.
It leaves out the load generator and the nodes' start.

### Payday

A rate of `workloads/payday.toml` is sustained if every stream is at least 99% credited within 2 s, while a merchant
shard's leader is killed, with no violation. The 99% leaves out the transfers of the killed node's shards in the 5 s
after the kill. The latencies include them.

```sh
bursa bench workloads/payday.toml --scale 20    # 3,000,000 transfers/s for 60 s
```

| At 3,000,000 transfers/s | 0.2.0 (`c0ed8f7`) | 0.1.0 |
|---|---|---|
| Runs sustained | **1 of 3** | **0 of 3** |
| Worst stream on time | **89.7%**, 99.99%, **87.1%** | **97.5%, 81.5%, 72.8%** |
| Worst stream's p50 | 124, 117, 115 ms | 147, 174, 190 ms |
| Worst stream's p99 | 6.4, 1.3, 8.1 s | 2.9, 14.7, 5.1 s |
| Resume after the kill | 141, 231, 132 ms | 1,176, 1,080, 2,590 ms |
| Refused, of 180 million transfers; all others were credited | 0; 0; 9,391 | 0; 0; 0 |
| Credited per CPU-second | 474,000 to 507,000 | 531,000 to 559,000 |
| Bytes written to the disk per transfer | 239 to 240 | 237 to 239 |
| Peak memory, summed over the nodes | 9.0 to 10.9 GB | 7.8 to 8.6 GB |

The outcome at this rate varies too much to rank the two versions. In a second set of alternating runs, 0.1.0
sustained two of three (99.3%, **75.6%**, 99.2%). Commit `8beae88` of 0.2.0, which times its rounds differently,
sustained none (**88.5%, 90.3%, 96.5%**), and took up to 2.2 s to resume.

Written bytes are from `/proc/diskstats` over the whole command. The report's `written_bytes_per_transfer`, which
0.1.0 lacks, was 223 to 236. Each record goes to a WAL and to a history segment, on three replicas.

All six nodes share the disk, and this rate writes over 700 MB/s to it. That limited 0.1.0: one such machine took
about 35 GB at over 900 MB/s and then fell to 500 to 600 MB/s. On another, with a slower disk, 0.1.0 sustained
2,100,000/s in five runs of five and failed at 2,400,000/s.

### Normal day

`bursa bench workloads/normal.toml`, shortened to 20 s with `end_block = 40`: 150,000 transfers/s. Latency is from
the scheduled send until the client knows of a cross-shard credit. Every transfer was credited on time.

| | 0.2.0 (`8beae88`) | 0.1.0 |
|---|---|---|
| p50 | 21.0 to 21.5 ms | 14.7 to 15.7 ms |
| p99 | 28.3 to 30.3 ms | 21.6 to 24.1 ms |
| Credited per CPU-second | 30,700 to 35,200 | 22,000 to 22,600 |
| Bytes written to the disk per transfer | 367 to 394 | 488 to 515 |
| Disk space at the end, summed over the nodes | 3.8 GB | 1.1 GB |

The timing of rounds has changed since that commit, and these runs were not repeated.
At this rate most CPU time goes to the fixed cost of small rounds. Longer rounds, set with `--entry-interval-ms`,
trade latency for CPU time. Rounds grow with the load, so the cost per transfer falls as the rate rises.

### Misses

- **Payday at 3,000,000/s is sustained in only one run of three.** The highest rate that 0.2.0 always sustains on this
  machine was not measured.
- At the median, payday credits 11% fewer transfers per CPU-second than in 0.1.0, and its peak memory is 35% higher.
- A payday transfer writes about 240 bytes. The goal is 150.
- The normal day's p50 is 21 ms, which is 6 ms more than in 0.1.0. The goal is 20 ms.
- The normal day credits at most 35,200 transfers per CPU-second. The goal is 100,000.

### Figures of 0.1.0 only

These were measured during the development of 0.1.0, on machines of the same type, and not repeated for 0.2.0.

#### Failover

A 20 s version of `payday.toml` at 150,000/s, one run each, on a busy machine:

| Fault of the merchant shard's leader | Its shards resumed after |
|---|---|
| Process killed | 77 ms |
| Process paused | 935 ms |
| Cut off from its peers | 933 ms |

#### Memory, disk and restart

One run of `normal.toml` extended to 20 minutes (180 million transfers), at `de1da2d`. Other work
shared the machine for the first half.

| Measure | Result |
|---|---|
| Memory of the largest node | 1,150 MiB after one minute, 1,164 MiB after twenty |
| Credit latency | p99 83 ms over the run |
| Disk per record and replica, with indexes, WAL and snapshots | 33 bytes |
| From the start of a killed node until it is ready, three nodes in turn | 2.5 to 3.2 s |
| A statement page over a new TLS connection, hot and quiet accounts | 17 to 29 ms |
| CPU of an idle node | 2.6 to 2.9% of one core |

#### TigerBeetle

TigerBeetle (commit `aea893f0`, release build, 3 replicas on loopback) ran its own benchmark between
payday runs of Bursa at `88ee072`: 3 million uniform transfers over 10,000 accounts, from 4 clients.

| | Transfers/s | Per CPU-second |
|---|---|---|
| TigerBeetle, three runs | 157,000 to 172,000 | 57,000 to 64,000 |
| Bursa's payday runs in between | 3,000,000 | 475,000 to 507,000 |

The comparison does not equalize:

- **Guarantees.** TigerBeetle orders all transfers in one log and applies each atomically. A
  cross-shard transfer in Bursa is a debit and a later credit, and reads are linearizable per shard.
- **Features.** TigerBeetle has 128-bit amounts, holds, linked transfers and more indexes.
- **Cores.** It uses one core per replica by design. Bursa ran 6 nodes with several threads each.
- **Load.** Its benchmark is closed loop, with far fewer accounts, no TLS and no fault. Its caches
  were at their defaults, and its replicas shared one disk, as Bursa's did.

## One-core machines, before 0.1.0

### The one-core machines

Virtual machines with one AMD EPYC core and 4 GiB, whose speed varies by up to a factor of 2. Their
network runs through tunnels, which take a fifth to a quarter of a loaded machine's core. Unless
stated, every machine runs a node and a load generator. All runs have 40 million accounts, 500 ms
blocks, 3 replicas, fsync and TLS. For example, each of 256 machines ran:

```sh
bursa bench workloads/scale.toml --shards 256 --scale 224 --config client.toml \
    --send-interval-ms 50 --drain-seconds 6 --compact --part $I/256 --start-at $START_MS
```

The send interval was 10 ms up to 16 machines, 25 ms up to 64, and 50 ms above. With `--compact`,
percentiles are rounded up by at most 12.5%. On time means credited within 2 s.

### Throughput

`scale.toml` for 60 s, 35% cross-shard. There is one on-time figure per run.

| Machines | Shards | Commit | Offered/s | Per machine | On time | p99 | Median CPU |
|---|---|---|---|---|---|---|---|
| 64 | 64 | `b0faeb1` | 12,000,000 | 187,500 | 99.99%, 99.87%, 99.48% | 852-1,442 ms | 62-64% |
| 64 | 64 | `b0faeb1` | 13,500,000 | 210,900 | **98.41%** | **2,884 ms** | 70% |
| 256 | 256 | `e3e78b5` | 33,600,000 | 131,250 | 99.24%, 99.47% | 1,442 ms | 69-70% |
| 1,000 | 1,000 | `12eb19b` | 43,500,000 | 43,500 | 99.92% | 1,049 ms | 64% |
| 1,000 | 1,024 | `12eb19b` | 31,500,000 | 31,500 | 99.98% | 786 ms | 64% |

So 256 machines sustain 70% of the 64-machine rate per machine, with no margin. The slowest machines
set the limit: they lose about a fifth of their core to the hypervisor and are fully busy. In the first
256-machine run, 0.06% of the transfers had no answer when the generators stopped; at 13,500,000/s on
64 machines, 0.2% had none.

Commit `12eb19b` sustained 75,000/s per machine on 64 machines, so 1,000 machines have shown 58%. No
higher rate was tried there. In the last run a machine was lost, unplanned, together with its load
generator. The other 1,023 shards passed their own checks, but the comparison of debits with credits
needs every part.

### Payday

`payday.toml` on 64 shards for 60 s, at commit `b0faeb1`. Of the 64 machines, 62 run nodes and two run
only the generators of the payroll shards. A merchant shard's leader is killed for 15 s.

| Transfers/s | Worst stream on time | Worst p99 | Resumed after | Busier payroll leader's CPU | Per node CPU-second |
|---|---|---|---|---|---|
| 1,500,000 | 100%, 99.99%, 100% | 655 ms | 444-503 ms | 57-67% | 208,000-212,000 |
| 2,100,000 | 99.98%, 99.99%, 99.99% | 852-1,704 ms | 434-534 ms | 86-91% | 257,000-262,000 |

No higher rate was tried. The median machine is a third busy, so the payroll leader's core is the limit.

On 16 machines, at commit `475a2f8` and 150,000/s, payday was 99.99% on time with that leader's machine
cut off for 15 s and no transfer left out. `normal.toml` was 100% on time, with a p99 of 266 ms.

### Membership changes

One run of `normal.toml` at 150,000/s, lengthened to 390 s, on 36 nodes and one generator machine, at
commit `e4c6a3a`. All 58,500,000 transfers were credited, over 99.999% on time and the slowest in 2.1 s.

| Step, in order | Took |
|---|---|
| `add-node`, which also widens the grid | 0.5 s, and 2.9 s from its start until it held its share |
| `drain-node`, then `remove-node` | 3.4 s, 0.5 s |
| The preferred leader of shard 0 killed for good, with `dead_node_timeout_ms = 20000` | About 21 s until its replicas were rebuilt |
| A rolling restart of all 35 nodes | 70 s; 1.2-2.4 s per node |

The replicas moved within the first 65 s, so they had little history to copy.

### Faults and floods

One run each, with no transfer left out of the on-time figures. On 256 and 1,000 machines a loss means
that the node's process was frozen, and later killed and restarted. On 1,000, one further node was down
throughout both loss runs.

| Machines | Commit | Event | Result |
|---|---|---|---|
| 12, in 3 zones 30 ms apart | `475a2f8` | `normal.toml`, one zone cut off for 20 s | Over 99.99% on time; the slowest credit took 2.05 s |
| 256, two of them only for the lost nodes' generators | `e3e78b5` | One of 1,024 shards without a majority for 30 s, at 5,100,000/s | The shard answered 5.3 s after its nodes restarted. Everything was credited, 99.89% on time |
| 1,000 | `12eb19b` | The same, at 10,248,000/s | The shard resumed after about 20 s, and credited everything. The others: 99.98% on time |
| 1,000 | `12eb19b` | 10 lost at once for 10 s, at 10,440,000 cross-shard transfers/s | Their shards: 99.97% on time as payers and 99.73% as payees. The others: 99.96%. The slowest credit took 7.8 s |
| 1,000 | `12eb19b` | 1,023 shards flooding one, at 16 times its quota of 4,096 | A full quota in every block. At most 4 blocks from arrival to credit, against a bound of 11. Bystanders: over 99.99% on time, no fee. The base fee was zero 5 blocks after the flood |

### Status, audit and dashboard

Above 32 nodes, the caller connects to one delegate per grid row, which queries its row. That is 32
connections at 1,024 nodes. The caller still receives every status and sums every shard's capture.
After a second without a response it asks the remaining nodes directly.

Measured from one of the 256 machines, next to its node and generator, at commit `e3e78b5`. Each
figure is one call.

| Request | 1,024 shards, idle | 1,024 shards, 5,100,000/s | 256 shards, 33,600,000/s |
|---|---|---|---|
| `bursa status` | 0.6 s | 1.9, 1.6 s | 1.6, 1.3 s |
| `bursa audit` | 0.6 s | 2.2, 3.9 s | 2.3, 1.2 s |
| `/v1/audit` | 0.7 s | 1.7, 5.4 s | 2.2, 1.9 s |
| `/v1/status`, the dashboard's data | 0.1 s, 271 kB | 0.6 s | 1.1, 0.5 s |
| `/metrics` | 0.2 s | 0.6 s | 0.3, 0.1 s |

With two nodes frozen, `bursa status` took 3.4 s and `/v1/status` 3.1 s.

### Not measured on 1,000 machines

Commit `12eb19b` has none of the following, so their effect at that size is unknown:

- The delegates. Without them `bursa status` took 5.0-7.8 s, and `bursa audit` needed a `--timeout`
  above the default 10 s.
- The limit on how many nodes dial a silent leader, which is meant to shorten the 20 s above.
- The cheaper leader and the larger prefaulted heap, which raised the rates on 64 and 256 machines.

### Many nodes on one machine

At commit `9873712`, 196 node processes with 196 shards and 100,000 accounts ran on one 32-core machine
in 13 GiB. They were healthy after 9 s, and credited all of `scale.toml` at 150,000/s for 48 s, 99.47%
on time, although one shard had no majority for 30 s. `status` took 0.1-0.3 s and `audit` 0.4-0.5 s.

On six 8-core machines, 0.2.0 sustained payday at 4,050,000/s with a p99 of 257 ms, in one run.

## HTTP, 0.1.0

Six nodes, 64 shards and the load program on one 32-core AMD EPYC machine, over plain HTTP, with unique ids, skewed
accounts and every result and final balance checked. Each row is the range of three runs of 2 to 4 s.

| Transfers per request | Connections | Transfers per second | p50 latency | p99 latency |
|---|---|---|---|---|
| 1,000 | 192 | 2,090,000 to 2,260,000 | 79 to 87 ms | 192 to 255 ms |
| 1,000 | 1 | 81,000 to 86,000 | 11 ms | 21 to 23 ms |
| 1 | 4,096 | 156,000 to 194,000 | 19 to 23 ms | 43 to 53 ms |
| 1 | 512 | 53,000 to 55,000 | 9 ms | 15 to 16 ms |
| 1 | 64 | 9,800 to 10,600 | 6 ms | 10 to 11 ms |
| 1 | 1 | 259 to 276 | 3.3 to 3.5 ms | 6 ms |

One run of 20 s at 4,096 connections made 198,000 transfers/s, with a p99 of 37 ms. The machine is virtual, and its speed
varies with its host's load: at other times that row ranged from 141,000 to 271,000, and the first row reached 3,260,000.

## The command line, 0.1.0

Wall time of the whole command, process start included, against `bursa up` (3 nodes) on one 32-core
AMD EPYC machine that other work kept fully busy. Small commands are the median of 11 runs.

| Command | 64 shards | 1,024 shards |
|---|---|---|
| `balance` | 27 ms | 34 ms |
| `transfer`, until credited | 40 ms | |
| `status` | 24 ms | 75 ms |
| `queues` | 27 ms | 55 ms |
| `audit` | 53 ms | 124 ms |
| `statement`, first page, with 4 million transfers in the shard | 25 ms | |
| `trace` of a payroll row among 4 million | 48 ms | |
| `account create --file`, 1 million rows | 2.1 s | |
| `statement --csv`, 4 million lines | 5.6 s | |

## The Rust client, 0.1.0

Medians, with 3 nodes and 64 shards on one 32-core AMD EPYC machine that other work kept fully busy:

| Call | 1 element | 1 million elements |
|---|---|---|
| `transfer`, until credited | 6.5 ms | 0.93 s in one call; 15.5 s as single calls from 4,096 tasks |
| `get_accounts` | 3.1 ms | 0.24 s |
| `create_accounts` | 2.2 ms | 1.2 s |
| `get_statement` | 8.5 ms | |
| `trace` | 5.0 ms | |
| `get_quote` | 24 ms | |
| `audit` | 34 ms | |

## The Python client, 0.1.0

With six nodes on the same 32-core AMD EPYC machine, one thread sends about 200,000 transfers or reads about 270,000
statement lines per second, and a single call takes 4 to 12 ms.

## Storage

`cargo bench -p bursa-storage -- [wal] [segments] [ids] [late] [queries]` on a 32-core AMD EPYC virtual
machine with ext4 on a virtual disk. Other work shared the machine. The WAL figures cover several runs,
and the others one.

| WAL append, both syncs | Median on a quiet machine | On a busy one | Throughput, quiet |
|---|---|---|---|
| 1 KB | 0.3 to 0.5 ms | 0.6 to 1.2 ms | |
| 256 KB | 0.4 to 0.5 ms | 0.6 to 1.1 ms | 450 to 560 MB/s |
| 4 MB | 2.9 to 3.3 ms | 2.7 to 8.0 ms | 1,030 to 1,320 MB/s |

| Per record | Version 7 ids | Random ids |
|---|---|---|
| Segment size with indexes | 26 bytes | 32 bytes |
| Append and encode in memory | 28 ns | 29 ns |
| Index and write, CPU time | 59 ns | 57 ns |

| Per new id, 200 segments, three runs | Version 7 | Random, 256 MiB cache | Random, 16 MiB cache |
|---|---|---|---|
| On the shard's thread | 17 to 20 ns | 17 ns | 20 to 31 ns |
| CPU time of prefetch jobs | none | 189 to 223 ns | 2.3 to 2.8 µs |
| CPU time of index jobs, on each replica | none | 185 to 217 ns | 176 to 262 ns |
| Page reads | none | 0.005 | 0.98 |

| Version 7 ids on a former follower with 30,000 ids/s, three runs on a busy machine | CPU time in storage, per id | Page reads |
|---|---|---|
| New, up to 3 s late | 76 to 103 ns | none |
| New, 30 s to 10 minutes late | 215 to 431 ns | none |
| New, each late by another time | 686 to 956 ns | none |
| Resent batches | 367 to 423 ns | 0.004 |

`cargo bench -p bursa --bench aged_ids` floods one real node that has a 16 MiB cache with random ids, and keeps the
index out of the page cache. The figures are of 0.2.0. The machine's load average was 40 to 55, so these are only indicative.

| Index size, in caches | 10 (35 million ids), three runs | 100 (325 million), one run |
|---|---|---|
| Ids per second | 64,000 to 88,000 | 58,000 |
| CPU time and page reads per id | 20 to 21 µs, 1.00 | 24 µs, 1.00 |
| Share of the disk's random reads, from `fio` | 68% to 85% | 76% |
| Another payer's p99, relative to no flood | 1.0 to 3.7 times | 5.5 to 6.5 times |

| Median query, 300 segments (39 million events) | Page cache empty | Cached |
|---|---|---|
| Version 7 id | 0.7 ms | under 0.1 ms |
| Random id, with a 16 MiB cache | 1.0 ms | under 0.1 ms |
| Whole statement of a quiet account (71 to 75 events) | 14 to 24 ms | 4 to 5 ms |
| 1,000 events of the hottest account | 1.5 ms | 0.5 ms |
| 100 events that are all in different blocks | 5 to 6 ms | 1.5 to 2 ms |
| 1,000 events that are all in different blocks | 48 to 51 ms | 18 to 20 ms |

## The archive

`cargo bench -p bursa-archive -- URL SEGMENT_LENGTH SEGMENT_COUNT` builds one shard's history with nothing left on the
local disk, and reads the whole statement of quiet accounts. These are medians from one run in the dev profile, on a
32-core AMD EPYC virtual machine with a load average of 50 to 60 from other work. MinIO ran on the same machine.

| Segments | Lines | Statement, directory | Statement, MinIO |
|---|---|---|---|
| 15 of 131,072 events | 6 | 10 ms | 55 ms |
| 255 of 131,072 events | 13 | 20 ms | 112 ms |
| 255 of 1,024 events | 13 | 14 ms | 68 ms |
| 4,095 of 1,024 events | 20 | 16 ms | 86 ms |

A statement costs about five requests per line and up to 16 per level, so on MinIO it missed the
target of 50 ms. Uploading, with the manifest's nodes, costs the leader 130 to 230 ns of CPU per event.

On three nodes of the same machine, with 4 shards, 300,000 transfers/s and a limit of 32 MiB, one run kept 10 segments per
node. MinIO was then frozen for 14 s. The node held 55 segments, returned to 10, and all 15 million transfers were on time.
With MinIO frozen again and 400 clients asking for archived statements, another client's recent statement took 12 to 16 ms
(p99 26 to 63 ms), against 15 ms (p99 35 ms) before. A quiet account's whole statement took 56 ms over HTTP.

## Payday on six machines, before leaders followed the total load

Six virtual machines with 8 AMD EPYC cores and 32 GiB, and three more for the load, ran `payday.toml` for 60 s with
`--receipt-quota 1500000`. A merchant shard's leader is killed at 30 s. Builds of 0.3.0 from `ecb7ef8` to `eb8593f` ran on three such sets of
machines. The runs were grouped afterwards by the hypervisor's average steal on the worst node. The three quiet runs at
6,000,000/s were also the earliest, and the latest build had no quiet run. An earlier build failed in three of the eight busy runs too.

| Transfers/s | Version | Steal, cores | Runs sustained | Worst stream on time | Its p99 | Per CPU-second | Resumed after |
|---|---|---|---|---|---|---|---|
| 6,000,000 | 0.3.0 | 0.4 to 1.2 | **2 of 3** | 100%, 99.3%, **94.7%** | 0.46, 0.86, 3.8 s | 538,000 to 616,000 | 209 to 344 ms |
| 6,000,000 | 0.3.0 | 1.3 to 3.3 | **0 of 8** | **53% to 94%** | 6 to 16 s | 426,000 to 533,000 | 0.35 to **11 s** |
| 6,000,000 | 0.2.0 | 0.8 | **0 of 1** | **90.3%** | 5.3 s | 609,000 | 176 ms |
| 7,500,000 | 0.3.0 | 0.6 | **0 of 1** | **90.2%** | 7.0 s | 566,000 | 225 ms |
| 3,000,000, through HTTP and JSON in batches of 1,000 | 0.3.0 | Not noted | **0 of 1** | **92.7%** | 2.6 s | 238,000 | 422 ms |

## Promise check scenarios

Commit `34858a1`, with `local --seed 3 --scenarios NAME` in the dev profile, on one 32-core machine at a load average of about 80. Each
scenario ran once, beside the others, and none had a violation. These figures include no run on separate machines, and so no partition.

| Scenario | Operations | Faults | Time |
|---|---|---|---|
| `nodes` | 292,354 | 22 | 150 s |
| `bursts` | 834,239 | 7 | 66 s |
| `history` | 483,168 | 5 | 72 s |
| `rewinds` | 250,537 | 5 | 123 s |
| `wallet-rewinds` | 227,642 | 4 | 108 s |
| `archived-rewinds` | 1,789,567 | 4 | 184 s |
| `resend` | 58,685 | 1 | 33 s |
| `archived-resend` | 1,216,849 | 1 | 89 s |

An operation is one read or one element of a batch, including those that fill history. The six erases count as one fault,
as do the six leader kills.

## Before the comparison with `9adf278`

At 0.2.0, payday at 2,700,000/s was sustained in three of three runs, at 456,000 to 504,000 per CPU-second. One run of the normal day gave 33,000.

An earlier alternation on one machine, by the [same method](../docs/performance.md#one-machine), favoured 0.3.0 where the current one favours 0.2.0:

| Workload | Version | Runs | Result |
|---|---|---|---|
| Payday at 2,700,000/s | `9adf278`, of 0.3.0 | 3 | Sustained in all, at 470,000 to 520,000 per CPU-second, with 74 to 126 elections. In the worst, the client shed 0.04% and one stream was 99.83% on time |
| The same, in alternation | 0.2.0 | 3 | **Sustained in two**; the other was 96.3% on time. 444,000 to 516,000 per CPU-second, with 22 elections |
| Normal day | `9adf278`, of 0.3.0 | 3 | 30,100 to 32,200 per CPU-second, with a p99 of 31.7 to 34.3 ms |
| The same, in alternation | 0.2.0 | 3 | 24,400 to 35,500 per CPU-second, with a p99 of 27.9 to 36.6 ms |

## The comparison with `d314955`

By the same method, in a later alternation:

| Workload | Version | Runs | Result |
|---|---|---|---|
| Payday at 2,700,000/s | `d314955`, of 0.3.0 | 3 | **Sustained in two**; the other credited 2,642,000/s, and its worst stream was 93.58% on time. 366,000 to 481,000 per CPU-second, with 63 to 145 elections |
| The same, in alternation | 0.2.0 | 3 | Sustained in all, at 437,000 to 486,000 per CPU-second, with 11 to 22 elections |
| Normal day | `d314955`, of 0.3.0 | 3 | 26,700 to 32,800 per CPU-second |
| The same, in alternation | 0.2.0 | 3 | 23,300 to 33,300 per CPU-second |

## The comparisons with `2d47526` and `af9cd2a`

By the same method, in two further alternations:

| Workload | Version | Runs | Result |
|---|---|---|---|
| Payday at 2,700,000/s | `2d47526`, of 0.3.0 | 3 | **Sustained in two**; the other credited 2,639,000/s, and its worst stream was 93.25% on time. 484,000 to 493,000 per CPU-second, with 87 to 130 elections |
| The same, in alternation | 0.2.0 | 3 | Sustained in all, at 489,000 to 522,000 per CPU-second, with 22 elections |
| Normal day | `2d47526`, of 0.3.0 | 3 | 22,800 to 31,400 per CPU-second, with a p99 of 34.3 to 42.2 ms |
| The same, in alternation | 0.2.0 | 3 | 32,000 to 34,100 per CPU-second, with a p99 of 28.4 to 34.6 ms |
| Payday at 2,700,000/s | `af9cd2a`, of 0.3.0 | 3 | **Sustained in none.** 2,404,000 to 2,682,000/s were credited, at 439,000 to 479,000 per CPU-second, with 95 to 192 elections |
| The same, in alternation | 0.2.0 | 3 | **Sustained in none.** 2,689,000 to 2,700,000/s were credited, at 413,000 to 499,000 per CPU-second, with 11 to 22 elections |

No node logged a step-down or an unfit link in the payday runs of `af9cd2a` or `3248659`. By elimination, their further elections are the [balancer's handovers](placement.md).

## The comparison with `3248659`

| Workload | Version | Runs | Result |
|---|---|---|---|
| Payday at 2,700,000/s | `3248659`, of 0.3.0 | 3 | **Sustained in one**. The others credited 2,693,000/s and 2,497,000/s, and their worst streams were 98.87% and 77.27% on time; the host withheld 138 CPU-seconds during the last. 439,000 to 499,000 per CPU-second, with 72 to 138 elections |
| The same, in alternation | 0.2.0 | 3 | **Sustained in two**; the other's worst stream was 95.65% on time. 465,000 to 481,000 per CPU-second, with 11 to 22 elections |
| Normal day | `3248659`, of 0.3.0 | 3 | 26,900 to 33,400 per CPU-second, with a p99 of 34.8 to 50.4 ms |
| The same, in alternation | 0.2.0 | 3 | 31,700 to 35,000 per CPU-second, with a p99 of 27.3 to 37.4 ms |

## Early builds of 0.4.0

`3902c80` and `5cada46` had one sync per append.

| Workload | Version | Runs | Result |
|---|---|---|---|
| [Interactive payday](benchmarking.md) with 4 million accounts | `3902c80`, of 0.4.0 | 3 | **Sustained at 10,000/s in all**, with a p99 of 29 to 42 ms for customers, and at 20,000/s in none |
| The same, in alternation | 0.3.0 | 3 | Sustained at 10,000/s in one; the host was contended in the others |
| Payday at 2,400,000/s, on a busy machine | `63e12e7`, of 0.4.0 | 1 | Not sustained; the worst stream was 91.0% on time. 2.9% of the transfers were refused. The killed leader's shards resumed after 228 ms |
| Payday at 2,400,000/s | `5cada46`, of 0.4.0 | 3 | **Sustained in none**; the worst stream was 84.8 to 98.97% on time. 0.3 to 4.9% of the transfers were refused. 469,000 to 475,000 per CPU-second, with 97 to 149 elections |
| The same, in alternation | 0.3.0 | 3 | **Sustained in none**; the worst stream was 84.2 to 90.7% on time. 3.0 to 4.8% were refused. 450,000 to 462,000 per CPU-second, with 71 to 113 elections |
| Normal day | `5cada46`, of 0.4.0 | 3 | 35,500 to 36,400 per CPU-second, with a p50 of 10.8 to 11.1 ms and a p99 of 28.9 to 29.8 ms |
| The same, in alternation | 0.3.0 | 3 | 24,300 to 31,900 per CPU-second, with a p50 of 11.8 to 12.9 ms and a p99 of 34.3 to 36.9 ms |
| Interactive payday | `00eab86b`, of 0.4.0 | 3 each | Sustained in all at 50,000/s with HTTP/1.1 and at 30,000/s with HTTP/2, at 132 to 135 and 215 to 225 µs per request. 0.3.0 sustained 10,000/s in alternation |
| Payday at 2,400,000/s | `00eab86b`, of 0.4.0 | 3 | **Sustained in none**, against two for 0.3.0. 485,000 to 506,000 per CPU-second, with 24 to 46 elections |
| Normal day | `00eab86b`, of 0.4.0 | 3 | 40,200 to 43,400 per CPU-second, against 33,300 to 35,100 for 0.3.0 |
| Interactive payday at 37,500/s with HTTP/2 and 6 million prefilled | `65129287`, of 0.4.0 | 1 each | Sustained with five replicas and two nodes killed (resumed after 116 and 92 ms) or erased (154 and 113 ms), and beside a status storm (99.18% of reads on time) |
| `payroll run` of 1 million rows, on six nodes | `65129287`, of 0.4.0 | 3 | 3.61 to 3.76 s for the whole command |
