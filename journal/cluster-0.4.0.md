# 0.4.0 on separate machines

## Questions

One machine of 32 cores has left two questions that it cannot answer.

1. **Does the interactive payday rate grow with machines?** Six nodes and the generator fill 32 cores at 75,000 transfers/s, or 2,400/s per core. The goal of 1,000,000/s on
   32 machines of 8 cores needs 31,250/s per machine. One machine cannot show what a real network costs, whether a hot shard's leader limits the rate before the total CPU does, or what
   survives a power loss, since a killed process keeps the page cache. The smallest cluster that doubles the cores is 8 machines of 8 cores, in three zones 2 ms apart. The zone outage
   and the power loss need three more for the generators, whose records must survive the fault.
2. **Does the code still hold on 1,000 machines?** Nothing since `af38788` has run there, and starts, failure detection, placement and the pair state have been redesigned. One machine holds
   about 100 node processes, so it cannot show a cost that grows with the node count, such as that of dialing a shard without a majority. This gets one run of `scale.toml`, and only after
   100 local processes and the simulator's 1,000 nodes have passed.
   No more than 500 machines were available when they had. So the run has 500, with 512 shards and the same rates per machine. That shows a cost that grows between 100 and 500 nodes,
   and **leaves 1,000 unmeasured**.

## The interactive payday on 8 machines

**The rate per machine does not hold.** No rate was sustained three times in a row. 100,000 transfers/s held in 2 of 6 runs and 80,000/s in 2 of 4, which is 10,000 to 12,500 per machine
against the 31,250 that the goal needs. So 32 machines were not tried: they could not have come near 1,000,000/s. No run had a violation.

The machines are virtual, with 8 AMD EPYC cores and 32 GiB, in zones of 3, 3 and 2. Their traffic runs through tunnels, and 0.4 to 1 core goes to neither the node nor the generator. The ledger has a quarter of the goal's
size. Each machine runs a node, and a generator that sends to that node with HTTP/2. A script on the machine that leads shard 29 kills its node at 40 s, and starts it at 55 s.

```sh
bursa init --hosts a/z0,b/z1,c/z2,d/z0,e/z1,f/z2,g/z0,h/z1 --accounts 10000000 --initial-balance 100000000000 --receipt-quota 125000
W="workloads/interactive-payday.toml --overlay quota.toml --account-count 10000000 --prefill-transfers 150000000 --config client.toml --part $I/8"
bursa bench $W --prefill-only --start-at $PREFILL_MS     # then restart all nodes
bursa bench $W --prefilled-at $PREFILL_MS --scale 1 --seed $SEED --external-faults --drain-seconds 3 --start-at $START_MS
```

`quota.toml` has only `receipt_quota = 125_000`. The prefill took 35 to 44 s, and its indexing as long again. The runs of one set of machines share a ledger, and are in order.
Each column has the worst stream or machine, and cores are means over the 60 judged seconds.

| Set | Commit | Transfers/s | Sustained | Customers on time; p99, ms | Reads on time; p99, ms | Busy cores | Core thread | Stolen cores: mean; worst | Failover, ms | Restart, s |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | `6731f75a` | 120,000 | No | 98.36%; 276 | 97.32%; 135 | 3.9 to 5.3 | 0.53 | 0.9; 2.2 | 269 | 9.0 |
| 1 | | 100,000 | No | 99.66%; 208 | 98.87%; 105 | 4.1 to 4.7 | 0.55 | 0.6; 1.2 | 159 | 10.7 |
| 1 | | 200,000 | No | 44.11%; 5,472 | 61.99%; 2,032 | 4.5 to 6.5 | 0.51 | 0.7; 2.6 | 891 | 25.2 |
| 1 | | 90,000 | No | 98.59%; 403 | 97.14%; 354 | 3.6 to 4.4 | 0.54 | 0.9; 1.5 | 136 | 18.2 |
| 1 | | 90,000 | No | 99.29%; 219 | 98.40%; 132 | 3.6 to 4.6 | 0.58 | 0.6; 1.3 | 182 | 29.6 |
| 2 | `6731f75a` | 100,000 | **Yes** | 99.98%; 156 | 99.25%; 84 | 4.4 to 5.6 | 0.54 | 0.1; 0.4 | 184 | 8.4 |
| 2 | `dff8edd4` with the change of `5b054887` | 100,000 | **Yes** | 99.84%; 196 | 99.32%; 90 | 4.4 to 5.4 | 0.54 | 0.3; 1.4 | 153 | 4.0 |
| 2 | | 100,000 | No | 97.34%; 319 | 97.17%; 181 | 4.2 to 5.7 | 0.56 | 0.4; 2.2 | 190 | 4.9 |
| 2 | | 100,000 | No | 99.30%; 236 | 98.41%; 136 | 4.3 to 5.4 | 0.55 | 0.2; 0.7 | 202 | 9.4 |
| 2 | | 80,000 | **Yes** | 99.99%; 144 | 99.15%; 91 | 4.0 to 5.2 | 0.58 | 0.2; 0.3 | 142 | 6.8 |
| 3 | `6214a2f5` with the change of `f92fe139` | 100,000 | No | 98.87%; 266 | 98.72%; 108 | 3.5 to 4.4 | 0.49 | 0.6; 2.7 | 464 | 1.4 |
| 3 | | 80,000 | **Yes** | 99.84%; 152 | 99.21%; 90 | 3.1 to 4.2 | 0.53 | 0.5; 2.2 | 343 | 2.1 |
| 3 | | 80,000 | No | 99.82%; 159 | 98.62%; 113 | 3.2 to 4.0 | 0.50 | 0.9; 1.9 | 104 | 2.7 |
| 3 | | 80,000 | No | 99.81%; 172 | 98.99%; 100 | 3.0 to 4.2 | 0.51 | 0.7; 3.3 | 142 | 3.1 |

Two more runs of set 2 at 80,000/s have no verdict. One part's check was slow, and the next run began on a fixed schedule while it was still reading.

### What limits it

- **Not the total CPU, and not one leader.** Up to 120,000/s the machines are about half idle, and no core thread is more than 0.58 busy. At 200,000/s every transfer was still credited,
  though late, and a request cost the nodes 51 µs against 73 to 95 at 100,000/s.
- **The tail, of which stolen time explains a part.** Every machine serves an eighth of the requests, so one slow machine is enough to miss 99%. The table below has the seconds of the ten
  runs at 80,000 and 100,000/s, without the 3 s after the kill. Even the quietest seconds use a quarter of the allowance, and the third run of set 2 at 100,000/s missed with little stolen time.
  That remainder was not profiled.
- Even without a tail, the CPU would end at about 250,000/s here, extrapolated from the run at 200,000/s. That is the goal's rate per machine, with no core to spare.

| Stolen cores on the worst machine | Seconds | Late statement reads of `merchant_large` |
|---|---|---|
| Under 0.5 | 91 | 0.28% |
| 0.5 to 1 | 98 | 0.44% |
| 1 to 2 | 141 | 0.51% |
| 2 to 3 | 125 | 0.61% |
| Over 3 | 105 | 2.54% |

### The replay of the WAL was quadratic

In set 1 the killed node took longer to return with every run, up to 30 s, with its core thread saturated and its peer handshakes timing out. One machine had never shown it, since each local
run starts with a nearly empty WAL. A replica without a leader reports the end of its log for a recovery, and decoded every unapplied entry to predict it. A restarted replica has no leader
and its whole WAL unapplied, and it is summarized at each tick and before each job of the replay. The long polls then passed for a slow CPU, which kept the node unready for 5 s more.

The prediction now keeps the effect of each suffix of the log, so each entry is decoded once. A replay of small entries also counts as a large step, and runs on the workers. The two were
measured only together. On a busy machine, a node with 24 shards and 423 MB of WAL files was ready after 17 and 16 s before, and after 4 and 3 s now, in alternation. Leaving the end out of the
status during a replay would have been shorter, but a survey takes a replica without one for a replica without state.

### A zone outage and a power loss

Both ran at 50,000/s, with the generators on three further machines in the first zone. The fault began up to 0.9 s after its scheduled time, so the report's `resume_ms` is meaningless here.

| Fault | Set | Result |
|---|---|---|
| A zone of three nodes is cut off for 15 s | 2 | On time from the third second of the outage. After it, **one generator got no answer for 14 s**, and 0.6% of the transfers ended unknown |
| The same | 3 | All credited, the slowest after 1.3 s. Customers were 99.66% on time, and **reads 98.37%**, with 1.5 cores stolen on the worst machine |
| All eight lose power, their unsynced writes and their runtime directories, and start 1.4 s later | 2 | Every node was ready 3.9 to 4.7 s after its start, with no operator. All 3,500,000 transfers were credited once, the slowest after 9.4 s, and the backlog was gone 12 s after the loss. Statements took 14 s to be on time again, and up to 9% of them got no answer |

The runs of set 2 had 50 million prefilled transfers. The first miss was the generator's. Its HTTP/2 connections survived the outage with a retransmission timer that had backed off, and it used
them again as soon as `/readyz`, on a new connection, succeeded. It now sets `TCP_USER_TIMEOUT` to 3 s, as the nodes do on their own sockets. Any client that keeps connections needs that or a ping.

## The normal mix on 500 machines

### Before the run

| Check | Build | Result |
|---|---|---|
| 100 processes and 100 generators on one busy machine, 104 shards, 150,000/s, with both faults below | `5b054887` | No violation, 99.32% on time. The shard answered 1.7 s after its return |
| The same at 225,000/s without a fault, at a load average of over 400 | `5b054887` | No violation, 91.2% on time |
| The simulator, 1,000 nodes and 1,024 shards, 30,000/s for 15 s, 10 kills and a majority away for 7 s | `6214a2f5` | No violation. The shard resumed at once. It took 5 minutes and 20 GB |
| The same for 40 and 50 s | `5b054887`, `6731f75a` | No verdict. The simulator ran out of its 45 and 40 GB of address space, presumably as the WAL files in memory grew to 16 MiB each |

### The run

The commit is `78275375`. The machines are virtual, with one AMD EPYC core and 4 GiB, and each runs a node and a generator. The median node was ready 7 s after its first start, and the last after 21 s.

```sh
bursa init --hosts @hosts --shards 512 --accounts 40000000 --initial-balance 100000000000
bursa bench workloads/scale.toml --shards 512 --scale 500 --seed $SEED --send-interval-ms 50 --drain-seconds 10 --compact \
    --config client.toml --part $I/500 --start-at $START_MS
```

In the first run, at `--scale 333.3334`, the leader and one follower of a shard were paused at 8 s, and killed and started at 38 s. Ten nodes that share no shard were killed at 40 s, and started
at 55 s. No transfer is left out of the fraction that is on time, and percentiles are rounded up by at most 12.5%. All 7.5 billion transfers were checked, with no violation and no unknown outcome.

| Transfers/s | On time | Refused | p50; p99; maximum, ms | Per node CPU-second | Busy: median; worst | Stolen: median; worst | New terms |
|---|---|---|---|---|---|---|---|
| 50,000,000, with the faults | 99.845% | 0.13% | 197; 655; 38,027 | 377,000 | 58%; 77% | 4%; 52% | 316 |
| 75,000,000 | 99.999% | 0.001% | 180; 721; 2,611 | 493,000 | 64%; 76% | 4%; 42% | 389 |

- 150,000/s per machine is above the 100,000 that 0.2.0 showed on 1,000 machines and the 131,000 of `e3e78b5` on 256. The sizes and the hosts differ, so that is no comparison of versions. No higher rate was tried.
- The shard without a majority answered a read 2.8 s after its two nodes were started, against a goal of 3 s. It took 5.3 s on 256 machines, and about 20 s on 1,000, at lower rates. Its outbox was empty
  1.4 s later. The probe reads every 0.1 s from the surviving replica's node.
- At 75,000,000/s, `bursa status` took 1.3 s and `bursa audit` 2.3 s, from a loaded machine.

Two things were worse than on one machine. Neither was changed, since no time was left to test a change of the fault detector at this size.

- **A killed node was ready only 10.5 to 16 s after its start.** The two whose logs were read started in 3 to 5 s, reported `slow_cpu` 2 s later, and kept it for 8 to 9 s. Their machines have one core,
  which the replay's workers, the catch-up and the prefault share with the core thread, so the node probably takes its own threads for a neighbor. Its shards had other leaders meanwhile.
- **`slow_cpu` moves leaders often on such hosts.** 225 of the 500 nodes reported it, 447 times in about six minutes, which probably accounts for most of the new terms. Four nodes had it before
  any load, and `bursa status` called the idle cluster `degraded`. The hosts did withhold up to half of a core, and the moves cost little: the second run was 99.999% on time.

## Small clusters

Three nodes at `78275375` ran the interactive payday with 1 million accounts and 15 million prefilled transfers, each pinned by `taskset` to cores of its own. **Other work used those cores too,** at
a load average of 87 to 190 on 32 cores. So a pass is a safe figure, and a miss says little. No run had a violation, and a node's peak memory averaged 1.3 to 1.9 GB.

| Transfers/s | Cores per node | Sustained | Worst reads on time | Cores that all nodes used |
|---|---|---|---|---|
| 1,000 | 1 | 3 of 3 | 99.37%, 99.66%, 100% | 1.7 to 1.8 |
| 10,000 | 2 | 0 of 3 | 95.7%, 95.7%, 92.8% | 2.8 |
| 10,000 | 4 | 0 of 3 | 94.6%, 98.4%, 98.1% | 3.5 to 3.7 |

No cluster has sustained 150,000 or 1,000,000 interactive transfers/s, so the manual gives no machines for them.

## Machine time

| Machines | Held for, minutes | Core-hours |
|---|---|---|
| 8 of 8 cores, set 1 | 12 | 13 |
| Set 2, and three generators at its end | 22 | 26 |
| Set 3, likewise | 12 | 14 |
| 500 of one core, of which 6 minutes were their start | 14 | 116 |

That is 168 core-hours before rounding.
