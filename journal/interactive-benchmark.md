# The interactive benchmark

Every published rate came from large batches through our own client. A wallet backend sends one payment per HTTPS request, and reads around it. The tool for that load must
measure 0.3.0 too, check every read, and share a machine with six nodes at 500,000 requests/s and more.

## Only HTTP

The binary protocol changes with every version, so the prefill, the readiness wait, the leader lookup, the history, the balances and the audit all use HTTP, and `init` runs as a
command of the nodes' executable. Three things that the binary check had are missing there:

| Missing | Replacement | Cost |
|---|---|---|
| An event count, to mark the start of the run | The run starts at the first event whose id decodes into the plan. The baseline is replayed from the events before it | The cluster must have exactly the workload's accounts. A statement can show any line, so the whole history had to be read anyway |
| Balances in bulk | One request per account | 4 million requests after the frozen workload |
| Each replica's digest | `replica_mismatch` and `health` of `/v1/status` | It trusts the node's comparison, which is a few seconds old |

A block height as the mark was rejected, since it needs idle shards to keep sealing. A time would have made the verdict depend on clocks.

## The schedule

The checker regenerates transfers from their positions, so Poisson arrivals need random access. A table holds the sum of the exponential gaps before every 16th arrival, and the rest
of a group is one logarithm of a product. That takes half a byte per arrival. Scaling the sum to the stream's length keeps the counts exact.

The transfers of a request share one arrival. Filling a batch from single arrivals would have charged payroll for the generator's wait: 600 ms at the rate of 0.3.0, against a deadline of 1 s.

Reads are functions of the same positions, with cursors of their own. A queue of reads that are due in 300 ms would grow without bound under overload, and the generator may shed nothing.

## The check of reads

Bounds per account, from the confirmed and the possible transfers, were the first idea. On a merchant's account that leaves thousands of valid balances, and it misses a read that goes back behind
another read. The shard's history already orders the writes, so the check needs no search: in order of their sends, each read takes the shortest prefix that gives its answer, holds
all that was confirmed or read before, and holds nothing that was scheduled after its answer. A longer prefix could only constrain later reads, so this is exact.

It treats a shard as one object, as the API promises. A design that served each account from its own point in the log would fail it.

A page is logged as 64 bits: a polynomial of its lines' hashes, its two balances and its length. The checker keeps that polynomial's running value per line, so any page costs one multiplication.
The API allows a short page, which would let a node meet the deadline by returning less. Such a page is therefore correct, but late.

The tests corrupt one answer in 6,400, by one missing line, and require exactly one violation. End to end, a proxy replays answers from before the prefill. Answers from earlier in the load would be
provably stale only if the machine is fast enough.

## The generator

This section describes the first version. [The HTTP stack](http-stack.md) has its replacement by a plain event loop.

Each thread has its own runtime, connections and logs, and takes whole streams of whole shards. HTTP/1.1 is written directly and parsed with `httparse`; HTTP/2 uses `h2`. A `timerfd` replaces tokio's timer,
whose rounding to 1 ms is twice the floor of a read. Connections are used in turn. Reusing the last one would be cheaper at both ends, and would measure 100 connections instead of 16,384.

**The aim of a few microseconds per request was not reached in any measurement.** All of them are of the dev profile, with debug assertions and no LTO, on 32 cores at a load average of 40 to 210.
One thread sent the frozen workload's mix to six mock nodes over TLS, with pages of 20 lines:

| Requests/s | Protocol | User, µs per request | Kernel | Runs |
|---|---|---|---|---|
| 19,300 | HTTP/1.1 | 16 to 21 | 15 to 21 | 3 |
| 19,300; the thread fell behind | HTTP/2 | 27 to 31 | 11 to 13 | 3 |
| 9,700 | HTTP/1.1 | 20 to 27 | 20 to 26 | 5 |
| 9,700 | HTTP/2 | 34 to 42 | 18 to 23 | 5 |

Against real nodes it took 37 to 55 µs, which was 8 to 12% of their CPU time. Half is the kernel's write and read, and no function of the rest has over 3%. A pop from a heap of 800 entries took about 500 ns,
so cache misses inflate all of this. A release build on a quiet machine was not measured; `generator_cpu_us_per_request` shows it in every run.

| Tried or considered | Result |
|---|---|
| Waking at most every 400 µs | At 9,700/s, from 10% less to 2% more in six pairs of runs. At 19,300/s, from 21% less to the same. That is within the noise, and it adds latency, so it was removed. It is a `thread::sleep` in the runtime's `on_thread_park`, and may gain more on an idle machine |
| One thread per 40,000 requests/s | It fell 9 to 14 s behind in 8 s. Then 20,000, and [now 10,000](#the-rate-of-040) |
| Putting a tick's requests on one HTTP/2 connection | Not built. It would save the nodes system calls that 1,024 independent connections cost them |
| Writing HTTP/2 frames directly | Not built. It could save the 10 to 13 µs of user time by which `h2` exceeds HTTP/1.1 |

## First runs against 0.3.0

Six nodes and the generator on 8 busy cores, with 16,384 connections and 2 million prefilled. They show that the tool works, and are no baseline.

| Scale | Result |
|---|---|
| 0.02 | All 140,000 transfers credited and 252,700 reads checked. 86 to 88% of the reads were on time |
| 0.08 | Overloaded: the generator fell 33 s behind in 580 MiB, and 18% stayed unsent. 821,980 reads were checked |

Neither had a violation.

## Two ways in which it reported too well

A review against the definition of the rate found both by reading.

- **A node without a free connection was skipped.** That is load balancing by least connections, and not a random ready node. With HTTP/1.1 at `--scale 2`, a node has 2,730 connections for
  80,000 requests/s, so a stall of 300 ms delayed 2,730 requests instead of its share of 24,000. Now the node is drawn first, and the request waits in that node's queue. Blocking the whole thread
  instead would have charged the stall to the other nodes' requests. A thread's queues hold 131,072 transfers and reads; beyond that the backlog stays in the plan.
- **The node's return could fall outside the run.** A node that needed more than the remaining 15 s to become ready got no request and took back no leadership, and the run was sustained on five
  nodes. `missed_returns` now fails such a run.

## Not built

`replica_count` needs the map to have one. The workload parser refuses it by name.

## The baseline

`interactive-payday.toml` at full size with HTTP/1.1 on 16,384 connections, on a quiet machine with 32 cores: 0.3.0 (`546154a`) and `3902c80` in alternation, with the generator of `3902c80`.
That generator still skipped a node without a free connection, and those nodes had one sync per append. No run had a violation.

| Nodes | Scale | Sustained | Customers' p99, ms | Reads' p99, ms | Node µs per request |
|---|---|---|---|---|---|
| 0.3.0 | 0.04 | 1 of 1 | 29 | 18 | 976 |
| 0.3.0 | 0.1 | 1 of 3 | 2,851, 36, 459 | 2,834, 45, 449 | 627, 650, 676 |
| `3902c80` | 0.1 | 3 of 3 | 29, 37, 42 | 15, 22, 21 | 634, 655, 692 |
| 0.3.0 | 0.2 | 0 of 1 | 774 | 758 | 480 |
| `3902c80` | 0.2 | 0 of 3 | 733, 729, 872 | 897, 709, 856 | 486, 479, 482 |

That shows no gain: the host withheld CPU time during both of 0.3.0's misses at 0.1. The generator took 41 to 65 µs per request, which at `--scale 2` would be over 19 cores.
At 0.2 it lagged by 2.5 to 2.7 s in every run, and whether it or the nodes caused that was not measured.

## A second attempt at the generator's cost

The aim was 12 to 15 µs per request. **It was not reached in any measurement.** All are of the dev profile at a load average of 50 to 120 on 32 cores, with `request_costs --generator-only`: the frozen mix
at 17,000 requests/s on 1,024 connections. The bare server's own cost shows how much the machine inflated them, since it took 17 µs on a quieter day.

| µs per request, six alternated runs | HTTP/1.1 | HTTP/2 |
|---|---|---|
| Generator before | 35 to 51 | 50 to 65 |
| Generator with no buffer per waiting request, and a wake-up every 0.5 ms | 34 to 55 | 50 to 77 |
| Bare hyper server in the same runs | 36 to 85 | 51 to 93 |

The profile is flat. With HTTP/1.1 on 8,192 connections, one allocator function had 5%, probably for the 8 KiB that each waiting request held, so responses are now read through the stack. With HTTP/2,
`memmove` has 6% and HPACK 6%. Among the functions of JSON parsing, none has over 1.2%, so a faster parser for statements was not tried.

Neither change gained anything beyond the noise, and they were not timed apart. The guess was that timers and wake-ups dominate in a VM, but a busy machine batches them anyway. The batching adds latency, so it was
reverted; `7ce4e22` has it, for a comparison on a quiet machine.

The final check did shrink. With nodes of the same executable it reads events and balances through the binary protocol. For 200,000 accounts and 2 million transfers it took 3.5 s instead of 22.9 s,
in one run each. The prefill took 3.4 s instead of 1.3 s in the same pair, so no gain is shown there. Nodes of another executable still get only HTTP.

## The rate of 0.4.0

All runs are of release builds on an otherwise idle machine with 32 cores, and none had a violation. A first survey ran `754357dc` with the reads of `39e41a25`, once per row, on a copy of the workload
with 40 s of load and 12 million prefilled. Cores were sampled from `/proc` for 8 s before the kill. Latencies are p50/p99 in ms.

| HTTP | Scale | Credits, reads on time | Credits | Balances | Generator's lag, ms | Node, generator µs | Cores: client threads, core threads, idle | Busiest generator thread |
|---|---|---|---|---|---|---|---|---|
| 2 | 0.3 | 94.1%, 86.9% | 43/352 | 11/293 | 234 | 223, 52 | 12.3, 3.4, 10.6 | 97% |
| 2 | 0.5 | 93.9%, 86.0% | 82/426 | 22/369 | 451 | 139, 49 | 12.1, 3.2, 7.5 | 85% |
| 2 | 0.75 | 48.4%, 28.9% | 274/1,540 | 163/1,393 | 1,440 | 99, 43 | 13.0, 3.1, 5.3 | 79% |
| 2 | 1.0 | 65.4%, 21.4% | 166/1,303 | 126/1,262 | 1,216 | 78, 37 | 13.7, 2.9, 4.1 | 72% |
| 1.1 | 0.5 | 100%, 99.9% | 44/79 | 10/23 | 116 | 136, 39 | 11.6, 3.5, 9.6 | 69% |
| 1.1 | 0.75 | 98.6%, 94.1% | 68/293 | 21/212 | 329 | 102, 36 | 13.4, 3.4, 6.3 | 67% |

The guess was a limit of CPU time between scales 0.5 and 1.3. But HTTP/2 missed even 0.3, with a third of the machine idle, and the p99 followed the generator's lag: at 50 µs, a thread cannot send 20,000 requests/s.
`00eab86b` gives it a thread per 10,000. With that, the shortened run at 0.5 with HTTP/2 had a lag of 129 ms and 98.3% of its reads on time, at 56 µs per request in the generator. The host took 1.9 cores
during its sample, and 2.5 during the earlier one. Since it missed, the full-size runs used 0.3.

Above that, the cause is open. No thread was saturated at 0.75 or 1.0, and the nodes' CPU time hardly grew with the rate. Those scales were not run again with the further threads, and neither was
0.3.0 at 0.2, whose miss in the baseline came with a lag of 2.5 s.

`00eab86b` against 0.3.0 at full size, in alternation:

| Nodes, HTTP, scale | Seed | Sustained | Customers' p50/p99 | Statements' p50/p99 | Node, generator µs | Lag, ms | `resume_ms` |
|---|---|---|---|---|---|---|---|
| 0.3.0, 1.1, 0.1 | 72032 | Yes | 21.5/36.9 | 10.0/18.3 | 692, 52 | 28 | 99 |
| | 65527 | Yes | 19.6/31.0 | 9.2/15.7 | 661, 49 | 34 | 135 |
| | 70429 | Yes | 20.0/35.1 | 9.4/18.3 | 671, 50 | 15 | 220 |
| `00eab86b`, 2, 0.3 | 86427 | Yes | 34.3/52.2 | 6.4/12.9 | 225, 67 | 9 | 60 |
| | 5339 | Yes | 45.3/89.6 | 9.0/20.5 | 215, 68 | 14 | 78 |
| | 11189 | Yes | 35.1/56.3 | 6.6/13.8 | 224, 68 | 37 | 65 |
| `00eab86b`, 1.1, 0.5 | 73832 | Yes | 42.0/66.0 | 9.8/18.7 | 135, 48 | 13 | 114 |
| | 29841 | Yes | 40.7/62.5 | 9.5/17.8 | 134, 47 | 13 | 106 |
| | 61461 | Yes | 39.2/62.2 | 9.3/17.5 | 132, 46 | 10 | 105 |

The batch workloads ran in the same alternation, each version with its own generator. Payday at `--scale 16` was on time less often than with 0.3.0, and the cause was not investigated.

| Nodes | Payday: worst stream on time | Per CPU-second | p50/p99 | Refused | Elections | `resume_ms` | Normal day: per CPU-second | p50/p99 | CPU-seconds that the host withheld in the round |
|---|---|---|---|---|---|---|---|---|---|
| 0.3.0 | 99.99% | 466,624 | 111/1,204 | 4,441 | 154 | 156 | 33,305 | 11.2/70.1 | 146 |
| | 97.70% | 494,138 | 112/1,557 | 818,609 | 77 | 147 | 35,130 | 11.1/28.5 | 14 |
| | 99.18% | 479,115 | 119/1,483 | 361,313 | 115 | 1,433 | 33,511 | 10.9/28.4 | 8 |
| `00eab86b` | 97.76% | 506,144 | 144/2,032 | 341,020 | 46 | 171 | 43,363 | 12.0/38.1 | 28 |
| | 84.85% | 485,025 | 144/3,064 | 5,448,319 | 26 | 3,357 | 40,193 | 12.5/39.9 | 135 |
| | 97.14% | 496,984 | 145/2,064 | 625,485 | 24 | 174 | 41,515 | 12.4/39.4 | 17 |
| The survey's build | 96.02% | 458,790 | 154/2,130 | 811,705 | 57 | 199 | 39,655 | 12.7/43.5 | 3 |

## Details as of `6731f75a`

### Interactive workloads

A workload with `request_size`, reads or a prefill is interactive. Its load uses the HTTP API. The prefill and the final check use the
binary protocol, unless the nodes run another executable or do not speak it. `bursa simulate` refuses such a workload.

```sh
bursa bench workloads/interactive-payday.toml --scale 2 --http-version 1.1 --connection-count 16384
```

| Where | Field | Meaning |
|---|---|---|
| Top | `credit_deadline_ms`, `read_deadline_ms` | The limits for 99%; 100 ms for reads by default. A stream may have its own `credit_deadline_ms` |
| Top | `prefill_transfers` | Uniform transfers that are settled in batches before the load. The run waits until `bursa_unindexed_segments` is 0 on every node. Local nodes are then all restarted |
| Top | `warmup_blocks` | What is scheduled in them is counted and checked, but left out of the fractions and of the stream's percentiles |
| Top | `http_version`, `connection_count` | `"1.1"` (default) or `"2"`; the connections to all nodes, 1,024 by default. A node that does not negotiate HTTP/2 is an error |
| `[[stream]]` | `request_size` | Transfers per request, all from one shard, with `wait=credited`. Without it, the stream uses the binary client |
| `[[stream]]` | `reads_per_transfer = { balance, status, statement }` | The payer's balance is read at the scheduled send. The status and the newest 20 lines are read 300 ms later, answered or not. A tenth of the balance reads name the payee, and a tenth of the status reads a prefilled id |
| `[[read_stream]]` | `name`, `kind`, `start_block`, `end_block`, `reads_per_block`, `accounts`, optional `burst` | Reads alone. `accounts` is like `source`. `kind = "status"` reads prefilled ids of their shards, or unused ids without a prefill |
| `[[read_stream]]` | `judged = false` | The stream has its own token, threads and up to 2,048 further connections, and does not affect `sustained`. Its answers are still checked |

- Requests arrive as a Poisson process, and the transfers of a request share its scheduled send.
- Each goes to a random ready node, however busy, and a node's connections are used in turn. A node without any open connection is skipped, as after a reset. One of HTTP/2 carries up to 256 requests.
- With `--part`, requests go to the part's own nodes. While none of them is ready, the requests of one wake-up of a thread go to one random other node, and so share packets ([why](slow-replicas.md)).
- `/readyz` is probed every 250 ms, with that timeout. Two misses eject a node, and one success readmits it. If all are ejected, all are used.
- After 1 s or a reset, a request is resent at once to another node. With HTTP/1.1, the timeout closes the connection.
- A read that gets a 503 is not resent, and is late.
- The generator sheds nothing. A request waits for a free connection to its node, and the wait counts. It moves to another node after 1 s or an ejection. What is open after `--drain-seconds` is late.
- It has one thread per 15,000 requests/s, each with its own connections. A busy one wakes once per millisecond, and that wait counts. One stream's transfers from one shard are sent by one thread.

With `credit_deadline_ms`, a run is `sustained` if it has no violation, and each stream and each judged kind of read has:

| Field | Limit |
|---|---|
| `on_time_fraction` | 99% within the deadline |
| `tail_on_time_fraction` | 99.9% within 1 s, or twice the deadline if that is more |
| `late_after_fault` | 0. The fractions leave out the first 3 s of a fault other than `kill` and `restart`, and those requests must finish within 5 s |

Whatever is refused, shed, unsent or unknown is late. `missed_returns` must be 0 too: it counts each `kill` or `restart` that ends during the load, but whose node is not ready again before the load ends.

### The latency breakdown

`latency_breakdown` covers the judged requests that got a response, by kind, without the warm-up. It decides nothing, and `--compact` drops it.

| Field | Meaning |
|---|---|
| `generator_ms` | From the scheduled send to the first send, and from the last poll that lacked the response to its handling. The response arrived somewhere in the second interval, so this is an upper bound, by about 2 ms on a quiet machine |
| `cluster_ms` | The rest, with any resend after a timeout or reset. It is a lower bound: a node that stalls together with its generator may hide in `generator_ms` |
| `late`, `late_in_cluster` | Past the deadline; and past it by `cluster_ms` alone. A transfer that is refused and sent again counts once for each request |
| `by_start_ms`, `by_node`, `by_shard`, `by_destination_shard`, `worst_windows` | The same counts, and the sums of both times, by window, by the gateway that responded, and by shard |

### Overlays

`workloads/overlays/` varies `interactive-payday.toml`. Each overlay removes or replaces its kill.

```sh
bursa bench workloads/interactive-payday.toml --overlay workloads/overlays/surge.toml
```

| Overlay | Case |
|---|---|
| `status-storm.toml`, `statement-storm.toml` | Five times the workload's reads of that kind, on another token and not judged |
| `surge.toml` | Three times the load for 10 s. The limits are judged from 5 s after it |
| `slow-disk.toml`, `slow-link.toml`, `lossy-link.toml`, `slow-cpu.toml` | One node with 200 ms per sync, 50 ms each way, 20% loss each way, or a tenth of its CPU time |
| `double-kill.toml`, `double-wipe.toml` | Five replicas. Two nodes are killed, or lose their disks and stay down |
| `pause.toml`, `cut-link.toml` | One node is paused, or cut off from its peers while clients reach it |

### The cost of each request

The example `request_costs` sends single transfers, balances, statuses and statements, each alone, to a prefilled local cluster, and checks every answer. Before each, it sends
balance reads at the same rate, with the same protocol and connections, to a bare hyper server with TLS. It prints both CPU times per request and their ratio, and the p50 of a read and
of a cross-shard credit at 100 requests/s. The nodes' time includes their background work, and is divided by the successful requests.

```sh
cargo build --release -p bursa -p bursa-bench --bin bursa --example request_costs
target/release/examples/request_costs --node-executable target/release/bursa --rate 50000 --http-version 2
# The generator's own CPU time per request, against the bare server:
target/release/examples/request_costs --generator-only workloads/interactive-payday.toml --scale 2 --http-version 2
```
