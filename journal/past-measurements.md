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

An earlier alternation on one machine, by the [same method](#performance-one-machine), favoured 0.3.0 where the current one favours 0.2.0:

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
| [Interactive payday](interactive-benchmark.md) with 4 million accounts | `3902c80`, of 0.4.0 | 3 | **Sustained at 10,000/s in all**, with a p99 of 29 to 42 ms for customers, and at 20,000/s in none |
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

## The figures that were published at `6731f75a`

### Performance: overview

This page has the figures for one machine, and the goals that are missed. Scaling has those for separate machines and
for an aged ledger, sizing the hardware for a given load, and payroll the time of a run.

### Performance: method

Unless stated, a run on this page or in scaling lasts 60 s, with a release build, 40 million accounts, 64 shards, 3 replicas,
500 ms blocks, fsync, TLS, deduplication and history. `bursa bench` checks every transfer, and no run had a violation.
Each figure names its version: 0.2.0 is commit `af38788`, and 0.3.0 under "One machine" is `546154a`. Figures of 0.3.0 that name no commit are from builds that were squashed into
`3f1b230`, and were not measured again after the later bug fixes.

| Term | Meaning |
|---|---|
| On time | Credited within 2 s of the scheduled send. Refusals and timeouts are late. |
| Sustained | Every stream is at least 99% on time. In `payday.toml` a merchant shard's leader is killed, and the 99% leaves out the transfers of its node's shards in the next 5 s. Latencies include them. |
| Per CPU-second | Credited transfers per second of the nodes' CPU time during the load, without the load generator |

### Performance: one machine

Six nodes and the load generator share an otherwise idle virtual machine with 32 AMD EPYC cores and one disk.

```sh
W=workloads/interactive-payday.toml
bursa bench $W --scale 0.75                                               # 75,000 transfers/s, with HTTP/2 on 1,024 connections
bursa bench $W --scale 0.75 --http-version 1.1 --connection-count 16384   # 75,000
bursa bench workloads/payday.toml --scale 16                              # 2,400,000
bursa bench workloads/normal.toml                                         # 150,000
```

### Performance: interactive payday

The workload has its own deadlines, 4 million accounts and 60 million prefilled transfers. 0.4.0 is commit `997cb648` here.
0.3.0 was measured on an earlier day, with the generator of `00eab86b`. Latencies are the worst stream's, in ms.

| Version | HTTP | Transfers/s | Sustained | Customers' credits: p50, p99 | Reads: p50, p99 | Node µs per request | Resumed after the kill, ms |
|---|---|---|---|---|---|---|---|
| 0.4.0 | 2 | **75,000** | 3 of 3 | 43 to 48, 74 to 89 | 16 to 18, 30 to 39 | 95 to 96 | 80 to 96 |
| 0.4.0 | 1.1 | **75,000** | 3 of 3 | 40 to 74, 71 to 157 | 13 to 24, 28 to 79 | 90 to 95 | 108 to 267 |
| 0.3.0 | 1.1 | 10,000 | 3 of 3 | 20 to 22, 31 to 37 | 9.2 to 10.0, 16 to 18 | 661 to 692 | 99 to 220 |

The nodes of 0.4.0 use 16 to 17.5 cores, and the generator 6 to 7.4 more. At 100,000/s the machine is full, and
[shortened runs](http-stack.md#the-rate-with-the-libraries) missed the limits with both protocols.

### Performance: batches

0.4.0 is commit `65129287` here, in alternation with 0.3.0. It was later than 0.3.0 in each pair of paydays, whose tail depends on the [shared disk](disk-contention.md).

| Workload | Version | Sustained | Worst stream on time | Per CPU-second | p50, ms | p99, ms | Refused | Elections |
|---|---|---|---|---|---|---|---|---|
| Payday at 2,400,000/s | 0.4.0 | **1 of 3** | 84.6 to 99.5% | 399,000 to 467,000 | 125 to 165 | 1,663 to 2,392 | 0.1 to 2.8% | 12 to 23 |
| | 0.3.0 | 2 of 3 | 94.8 to 100% | 448,000 to 467,000 | 109 to 168 | 889 to 2,196 | 0 to 1.7% | 99 to 234 |
| Normal day | 0.4.0 | 3 of 3 | 100% | 36,500 to 39,000 | 11.8 to 12.2 | 32 to 33 | 0 | 0 |
| | 0.3.0 | 3 of 3 | 100% | 31,400 to 34,400 | 11.1 to 12.1 | 29 to 33 | 0 | 0 |

Node health has the runs with a paused, cut-off or slow node.

Payday writes each record to a WAL and to a history segment on three replicas, here all on one disk. So this rate follows the host's disk
cache: on another day, 0.3.0 sustained 2,700,000/s in two runs of three. On tmpfs, one run at `c5710b13` had a p99 of 148 ms. Separate machines are the better guide.

On the normal day most CPU time goes to the fixed cost of small rounds. Longer rounds, set with `--entry-interval-ms`, trade latency for
CPU time. Rounds grow with the load, so the cost per transfer falls as the rate rises.

### Performance: the cost of each request

These are from one run of `request_costs` with `--rate 50000 --http-version 2 --seconds 4`, on `754357dc` with the reads of `39e41a25`.
A bare hyper server took 56 to 60 µs per request.

| Request | Node µs | Multiple of the bare server | Goal |
|---|---|---|---|
| Transfer | 238 | 4.2 | 2 |
| Balance or status | 177 to 178 | 3.1 | 1.5 |
| Statement of 20 lines | 247 | 4.1 | 3.5 |

At 100 requests/s, the p50 was 1.04 ms for a balance and 5.41 ms for a credit across shards.

### Performance: build time

After `cargo fetch`, a clean `cargo build --release --locked -p bursa` took 117 s for `00eab86b` and 219 s for 0.3.0, in one build each.

### Performance: references, refunds, splits and transactions

`cargo run --release --example time_details -- CLIENT_TOML` times one call until it is credited. These are medians in the dev profile, with three
nodes, four shards and a million accounts on the same machine while it was heavily loaded, so only their ratios are a guide.

| Transfers in the call | 1 | 200,000 |
|---|---|---|
| Plain | 20 ms | 0.39 s |
| With a reference of 64 bytes | 20 ms | 0.54 s |
| Refunds, each of another original | 41 ms | 1.3 s |
| Splits with 2 legs | 24 ms | 0.85 s |
| Splits with 16 legs | 28 ms | 0.53 s for 20,000 |
| Transactions with 2 postings and 2 payers | 21 ms | 0.85 s |

Over HTTP, such a transaction took 1.1 times the nodes' CPU time of a transfer, both alone and in batches of 500. In the ledger and the history alone
(`hot_leader 10000 2000 transactions`), it takes 3.0 µs against 0.57 µs. Adding transactions changed the instructions of plain transfers there by -1%.
Holds and their captures took 15% more, with memos and the list by payer, and have since regained about 4% of their time.

A refund reads the earlier refunds of its original. That is not noticeable with 10,000 of them, and takes about 0.5 s with 300,000.

### Performance: events and clients

Three nodes with TLS in the dev profile, on a heavily loaded 32-core machine, in three runs each. `journal/webhook-relay.md` and `journal/client-failover.md` have the methods.

| Measure | Result |
|---|---|
| One relay at 208,000 events/s, with `--batch-size 1000` | At most 1.1 s behind, in up to 621 MB. With the default of 100, it fell behind by 8 to 10 s in 20 s |
| 10,000 single transfers/s from one process | p99 134 to 189 ms in Python, and 48 to 65 ms in TypeScript |

### Performance: misses

Scaling and overload state theirs beside their figures.

| Goal | Measured | Version |
|---|---|---|
| The interactive payday sustains 200,000 transfers/s with each protocol | 50,000 with HTTP/1.1 and 30,000 with HTTP/2 | `00eab86b` |
| Payday at 2,400,000/s is sustained at 700,000 per CPU-second, with at most 15 elections and no refusal | All four are missed, and it is on time less often than 0.3.0 | `00eab86b` |
| The normal day credits 100,000 transfers per CPU-second, with a p50 of 20 ms | See above | |
| Wallet operations cost plain transfers under 3% | Not shown. In four alternated runs of 15 s at 2,400,000/s, the median per CPU-second fell from 447,000 to 429,000, within the earlier range of 413,000 to 451,000 | `4a7875b` to `7d5bfa2` |
| A transaction with two postings costs at most 2.5 transfers | Met in whole calls, but 5.2 in the ledger alone, which bounds a saturated leader | `d33b1883` |
| A payday transfer writes 150 bytes | 200 or more | 0.3.0 |
| No regression from 0.1.0 | At 3,000,000/s, 11% fewer transfers per CPU-second and 35% more memory | `c0ed8f7` |
| A flood of random ids at most doubles another payer's p99 | Up to 3.7 times with an id index of 10 times the cache, and 6.5 times at 100. The machine was busy | 0.2.0 |
| That flood uses 70% of the disk's random reads | 68% to 85% | 0.2.0 |
| A quiet account's archived statement takes 50 ms | 55 to 112 ms from MinIO, and 10 to 20 ms from a directory, in the dev profile on a busy machine | Before 0.2.0 |

Not measured: the payday rate with an id index that exceeds the cache or during a backup, and any ledger older than about a billion transfers.

[The journal](past-measurements.md) has the earlier runs, a comparison with TigerBeetle, and timings of the clients and of storage.

### Scaling: overview

Bursa has run on six 8-core machines and on up to 1,000 one-core machines. Performance gives the method
and the terms. Misses are bold.

### Scaling: how it scales

- Nothing central is on a transfer's path. Use about one shard per machine, so that each machine
  leads one. The shard count is fixed at `init`.
- Above 32 nodes, receipts take two hops over a grid, so a node has about `2 * sqrt(nodes)` peers.
- Rounds grow with a node's peers and load, up to a fifth of a block.
- One shard is limited by its leader, which builds and applies its entries on one core at a time: up to 1.9 million
  transfers/s have been measured on the 8-core machines. So payday, with its few hot shards, is faster on six large machines than on 64 small ones.

### Scaling: many shards

Six nodes share one idle machine with 32 cores. The rows of 1,024 shards are from three runs at `7c512e1f`, and the last from one at `dcf5534a`. Idle clusters have
100,000 accounts. The load is 20 s of `bursa bench workloads/scale.toml --shards 1024 --scale 3`. **Every goal is missed.**

| Shards | Load | Cores | Memory | Goal | Probes at a start | `bursa status` |
|---|---|---|---|---|---|---|
| 1,024 | None | 0.42 to 0.48 | 1.6 to 1.7 GB | 0.3 cores, 1 GB | 3 s | 0.04 s |
| 1,024 | 450,000/s, sustained, p99 0.7 to 1 s | 7.0 to 7.2 | | 2 cores | | |
| 4,096 | None | 1.57 | 5.1 GB | 1.5 cores, 4 GB | 42 s | 0.13 s |

- Each new leader probes every other shard. After a restart of all nodes, transfers wait for that. After an election they only share the CPU with it.
- Memory is measured in the first minute. Each node's log cache adds up to 96 MiB, and each pair that was ever used about 230 bytes per replica.
- Many shards per node make a transfer dearer, since few share a pair. Under load, prefer at most 64 shards on six nodes.

### Scaling: six machines of 8 cores

Six virtual machines with 8 AMD EPYC cores and 32 GiB, and three more for the load, ran `payday.toml` for 60 s with fresh seeds and
`--receipt-quota 1000000`. A merchant shard's leader is killed at 30 s. Each row is one run of a build of 0.3.0, and only the first two shared their machines.
Steal is the hypervisor's average on the worst node.

| Transfers/s | Commit | Steal, cores | Worst stream on time | Its p99 | Per CPU-second | Resumed after |
|---|---|---|---|---|---|---|
| 6,000,000 | `592d8ca` | 0.4 | 100% | 297 ms | 560,000 | 232 ms |
| 6,000,000 | `592d8ca` | 0.9 | **69.0%** | 8.8 s | 448,000 | **1.2 s** |
| 6,600,000 | `df2bedf` | 0.5 | **83.6%** | 3.2 s | 531,000 | 273 ms |
| 7,200,000 | `8c71ba6` | 0.9 | **98.1%** | 1.0 s | 654,000 | 332 ms |
| 3,000,000, through HTTP and JSON in batches of 1,000 | Before `eb8593f`, with a quota of 1,500,000 | Not noted | **92.7%** | 2.6 s | 238,000 | 422 ms |

[Earlier builds](past-measurements.md#payday-on-six-machines-before-leaders-followed-the-total-load) of 0.3.0 sustained 6,000,000/s in 2 of 11 runs, and the highest rate
that it always sustains was not measured. In single runs, 0.2.0 sustained
5,100,000/s with a p99 of 213 ms at 683,000 per CPU-second, and 3,000,000/s through HTTP. It sustained 6,000,000/s on one set of machines, and collapsed at 8,100,000/s.
The goals are 10,000,000/s, 120 ms and 1,000,000 per CPU-second. A transfer writes 200 to 230 bytes.

**The slowest link sets the rate.** The nodes send about 90 bytes per transfer, or 100 MB/s each at 6,600,000/s, and no node used over 4.4 cores. In the run that was 69% on time, one
machine's host became busy, and it then sent only 60 MB/s. A hot shard's leader stays on such a machine, and so does any leader whose followers lag, so that run's last credit took 35 s.
Backpressure has the results above this rate.

### Scaling: an aged ledger

One run of 0.2.0, on a build close to commit `2e2e671`. The cluster first settled 1.02 billion transfers with random ids at 3,000,000/s, which
were not checked, with an archive in MinIO on four machines and a local limit of 2 GiB.

| Measure | Result |
|---|---|
| Payday with random ids at 1,500,000/s, with the kill | 100% on time, worst p99 367 ms, resumed after 213 ms, 157,000 per CPU-second |
| Memory of a node | 1.2 GB when new, 2.6 GB when aged |
| Id index of a node; archive | 2.6 to 2.8 GB; 43 GB |
| Disk of a node | **13 to 19 GB** at the end of the ageing, since eviction fell behind, and 4.6 to 6.3 GiB some minutes later. Nodes now evict from four replicas at a time, which has not been measured |
| From the start of a killed node until it is ready | 2.3 s |
| The same for a wiped node | 1.6 s. It leads no shard until it has rebuilt its id index from the archive, which was not timed |

### Scaling: one-core machines

Virtual machines with one AMD EPYC core and 4 GiB, whose speed varies by up to a factor of 2. Their network runs through tunnels, which
take a fifth to a quarter of a loaded machine's core. `scale.toml` is the normal mix, 35% cross-shard, with a load generator beside each
node. For example, each of 256 machines runs:

```sh
bursa bench workloads/scale.toml --shards 256 --scale 224 --config client.toml \
    --send-interval-ms 50 --drain-seconds 6 --compact --part $I/256 --start-at $START_MS
```

With `--compact`, percentiles are rounded up by at most 12.5%. There is one on-time figure per run. The versions that are given as
commits are older than 0.1.0, and those runs have not been repeated.

| Machines | Shards | Workload | Version | Transfers/s | On time | p99 |
|---|---|---|---|---|---|---|
| 1,000 | 1,024 | `scale.toml` | 0.2.0 | 100,000,000 | 99.87% | 1.18 s |
| 256 | 256 | `scale.toml` | `e3e78b5` | 33,600,000 | 99.24%, 99.47% | 1.44 s |
| 64 | 64 | `scale.toml`, for 30 s | 0.3.0 | 12,000,000 | 99.80% | 0.98 s |
| 64 | 64 | The same, on the same machines | 0.2.0 | 12,000,000 | 100% | 0.66 s |
| 64 | 1,024 | `scale.toml`, for 30 s | 0.3.0 | 1,500,000 | **87.1%** | **7.9 s** |
| 64 | 64 | `scale.toml` | `b0faeb1` | 13,500,000 | **98.41%** | **2.88 s** |
| 64 | 64 | Payday | 0.2.0 | 2,100,000 | Sustained | |
| 64 | 64 | Payday, with a profiler running | 0.2.0 | 3,000,000 | **98.9%** | |
| 3 | 64 | Payday, with the load from a fourth machine | 0.3.0 | 150,000 | 100% in three runs | 0.45 to 1.17 s |

- Per machine, 1,000 machines have shown **53%** of the rate of 64, where the goal is 70%. No higher rate was tried on 1,000, and 0.3.0 has not run there.
- The slowest machines set the limit of `scale.toml`, and a payroll leader's core that of payday.
- At 150,000 transfers/s on 64 machines, a cross-shard credit has a p50 of 75 to 97 ms and a p99 of **181 to 212 ms**, by stream, in one
  run of 12 s with 0.2.0. The goal is a p99 of 150 ms.

### Scaling: faults and membership changes

One run each, with no transfer left out of the on-time figures.

| Machines | Version | Event | Result |
|---|---|---|---|
| 1,000 | 0.2.0 | 10 nodes killed for 15 s under load | 99.90% on time. The slowest credit took 10.1 s |
| 1,000 | `12eb19b` | 1,023 shards flood one, at 16 times its quota of 4,096 | A full quota in every block. At most 4 blocks from arrival to credit, against a bound of 11. Bystanders: over 99.99% on time, no fee |
| 1,000 | `12eb19b` | One shard without a majority for 30 s, at 10,248,000/s | It resumed after **about 20 s**, and credited everything. The goal is 3 s. The others: 99.98% on time |
| 256 | `e3e78b5` | The same at 5,100,000/s, with fewer nodes dialing a silent leader | It resumed after **5.3 s**. 99.89% on time |
| 12, in 3 zones 30 ms apart | `475a2f8` | `normal.toml`, one zone cut off for 20 s | Over 99.99% on time. The slowest credit took 2.05 s |
| 36 | `e4c6a3a` | `normal.toml` for 390 s, while a node is added, one drained, one lost for good, and all restart in turn | Over 99.999% on time. The drain took 3.4 s, with little history to copy, and the restarts 70 s |

### Scaling: status, audit and dashboard

Above 32 nodes, the caller connects to one delegate per grid row, which queries its row. That is 32
connections at 1,024 nodes. The caller still receives every status and sums every shard's capture.
After a second without a response it asks the remaining nodes directly.

With 0.2.0 on 1,000 machines at 60,000,000 transfers/s, `bursa status` took 2.7 s and `bursa audit` **3.2 s**. The goal is 3 s.

### README: figures

Every run has fsync, TLS, three replicas and, unless stated, 40 million accounts, and checks every transfer. Payday includes a node killed at the peak.
Scaling and performance give the methods and the misses.

| Measure | Version | Result |
|---|---|---|
| Interactive payday on one 32-core machine: one HTTPS request per payment, with reads, and 4 million accounts | 0.4.0, at `997cb648` | 75,000 transfers/s over HTTP/2 and over HTTP/1.1, each in three runs of three. 0.3.0: 10,000 |
| Payday on six 8-core machines | 0.3.0 | 6,000,000 transfers/s, p99 297 ms, in one run of two; a machine's link slowed in the other |
| | 0.2.0 | 5,100,000 transfers/s, p99 213 ms, in one run |
| The same with random ids, after a billion of them | 0.2.0 | 1,500,000 transfers/s, p99 367 ms, in one run |
| The same through HTTP and JSON, on a new ledger | 0.2.0 | 3,000,000 transfers/s, in one run; 0.3.0 missed that in its one run |
| Normal traffic on 1,000 one-core machines | 0.2.0 | 100,000,000 transfers/s, p99 1.18 s, in one run |
| Payday on 64 one-core machines | 0.2.0 | 2,100,000 transfers/s, in one run |
| Payday on three one-core machines | 0.3.0 | 150,000 transfers/s, in three runs of three |
| From 5 s after a surge to three times 4,050,000 transfers/s | 0.3.0 | At least 99.87% on time in three runs |
| Service resumes after a killed leader, on six machines | 0.3.0 | 0.2 to 0.3 s in three runs, and 1.2 s in one |
| Submit to credit, at 150,000 transfers/s on one machine | 0.3.0 | p50 12 to 13 ms, p99 34 to 37 ms, in three runs |

### Month end: measurements

A build between `af38788` and `3f1b230` ran three nodes with 4 shards, 1 million accounts and 8 million transfers, in the dev profile. They shared a 32-core AMD EPYC virtual machine
with other work, at a load average of 80, so these are only indicative. The hot account has over 5 million lines, the medium one thousands, and the quiet one a few.
Each cell is the median and the maximum of nine HTTP requests for different times. A current balance took 5 to 8 ms.

| Request | Local history | Archived in a directory |
|---|---|---|
| `as_of`, hot account | 13, 27 ms | 21, 29 ms |
| `as_of`, medium account | 16, 33 ms | 45, 108 ms |
| `as_of`, quiet account | 12, 20 ms | 16, 23 ms |
| `as_of`, hot account, history without samples | 19, 393 ms | 29, 1,477 ms |
| Up to 100 lines of a period, hot account | 15, 22 ms | 25, 39 ms |
| The same, medium account | 15, 20 ms | 48, 65 ms |
| The same, quiet account | 21, 31 ms | 30, 35 ms |

| `bursa export`, one run each | Time | Size |
|---|---|---|
| Everything: 16 million events and 1 million balances | 5.3 s; 8.9 s from the archive | 300 MiB |
| The same as CSV | 10.8 s | 1,661 MiB |
| `--only events`, one second of them (318,000 rows) | 0.3 s | 5 MiB |
| `--only balances` | 0.6 s | 5 MiB |
| The same, with a `--to` that four fifths of the history follow | 2.8 s | 5 MiB |

That build encoded Parquet more densely. Today, the 2 million events of the payroll benchmark take 93 MiB, or 210 MiB as CSV, and its million balances 6 MiB.

The command used at most 0.7 GiB of memory. One reader of the event feed got 69,000 events/s in pages of 1,000, and
595,000 in pages of 65,536.

### Payroll: speed

On six nodes with 64 shards, 1 million rows with distinct payees are all credited 2.3 to 2.5 s after their commit over HTTP, which itself takes 2.5 to 2.9 s. Meanwhile a transfer of another payer
of that shard takes at most 0.2 s. Those are two runs of a development build (just before `06be65fa`) on a 32-core machine with a load average of 80 from other work. To time a file:

```sh
bursa up --nodes 6 --accounts 1000001   # in another terminal
bursa mint --to 0 --amount 9000000000
{ echo reference,account,amount; seq 1000000 | shuf |
  awk '{printf "E%d,%d,%d.%02d\n", NR, $1, 1000 + $1 % 4000, $1 % 100}'; } > pay.csv
time bursa payroll run pay.csv --from 0 --batch jan --expected-total 2999995000.00
```

A payer's memory holds a run of about 10 million rows. Split a larger file, and run the parts under one batch name.

### Rust client: speed

```sh
bursa up --accounts 1000000 --initial-balance 1000000 &
cargo run --release -p bursa-client --example time_calls -- bursa-data/client.toml
```

That times each call, with one element and with a million. Batch when you can: the client spends about 0.1 µs of CPU
per transfer in batches of 1,000, and 7 µs or more per call.

### API: speed

Scaling has the payday rate through HTTP. To measure your own machine, with every result checked:

```sh
bursa up --nodes 6 --accounts 1000000 --initial-balance 1000000000000 &
cargo run --release -p bursa-api --example http_load -- bursa-data/client.toml --batch-length 1000 --connections 192
```

With `--holds`, that program creates each batch as holds and captures them. On three nodes of a fully loaded machine, a hold or a capture took
1.1 to 1.6 times the nodes' CPU time of a transfer.

A request waits for a commit, about 4 ms on an idle cluster, so throughput comes from batches or from many connections.
A node that forwards more than 2,000 small writes per second to another node delays them by a timer tick, 1 ms, to merge them.
While a token has 8 or more batches open on a node that each hold 16 to 8,192 transfers of several shards, the node
collects further ones for 0.3 ms per open batch, at most 25 ms, and sends each shard one request for all of them. Each
batch is still answered as soon as its own transfers are. `bench --http` measures this path.

### Storage: costs

These do not depend on the machine. Sizing is computed from them, and performance has the misses.

| | Version 7 ids | Random ids |
|---|---|---|
| Segment size per event, with indexes | 26 bytes | 32 bytes |
| Page reads per new id, while the cache suffices | None | 0.005 |
| The same with an index of 10 or 100 times the cache | None | 1.00 |

```sh
cargo bench -p bursa-storage -- [wal] [segments] [ids] [late] [queries]
cargo bench -p bursa --bench aged_ids    # floods a real node that has a 16 MiB cache with random ids
```

### Sizing: the slopes

| Slope | Value | Source |
|---|---|---|
| Segment bytes per event | 26.3 with version 7 ids, 32 with random ids | Storage |
| The archive's manifest | 4% of its segments | The archive's benchmark |
| Id index, per random id and replica | 5 bytes | Storage |
| Memory index, per version 7 id and replica | 7.5 bytes for 630 s, in 1/16 of the memory | Storage |
| Transfers per CPU-second at 150,000/s | 33,000 | Performance, 0.2.0 |
| A random id, with an index of 100 times the cache | 24 µs and one page read; 58,000 per second on one node | `aged_ids`, 0.2.0, one run on a busy machine |

### Sizing: the arithmetic

```text
events          1.35 per transfer, since a cross-shard one is a debit and a credit
archive         1.35 * 26.3 * 1.04 = 36.9 bytes per transfer    random: 1.35 * 32 * 1.04   = 44.9
id index        none                                            random: 3 replicas * 5     = 15
no archive      3 * 1.35 * 26.3    = 106.5                      random: 3 * 1.35 * 32 + 15 = 144.6

at 150,000/s
cores           150,000 / 33,000 = 4.5                          random: 4.5 + 150,000 * 24 us = 8.1
memory          3 * 7.5 * 150,000 * 630 * 16 = 34 GB            random: 5.85 TB / 100 * 4     = 234 GB
disks           3                                               random: 150,000 / 58,000      = 2.6
```

The machines have at least twice those cores and disks, and there are never fewer than three. The lower rates' CPU time was not measured, so they
get the same cores. For random ids, the memory keeps the index within 100 times the cache, which is a quarter of the memory. That is the largest
ratio measured. To need no page reads at all, the cache would have to be 4.9 TB.

As a check, the aged run's 1.02 billion random ids took 42 bytes each in the archive, and 16 in the id indexes.

### Sizing: what does not grow

A month at 150,000/s is 527 billion events in 4.0 million segments. A test gives all of them to one shard, as synthetic segments. Its
manifest then has at most 98 entries in memory and takes 4.9 KB of a snapshot, with 20 local segments, and a version 7
id is found with at most 5 reads. Sampled balances add at most 0.8 MB per replica.

One pass of the archive's scrubber does grow: 14.4 TB at 2 MiB/s per node takes 30 hours with 64 nodes, and 26 days with 3. On few
nodes, raise `archive_scrub_mib_per_second`.
