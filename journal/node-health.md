# Slow and silent nodes

## Problem

A slow node hurt more than a dead one. With six nodes at 4,000 transfers/s, one disk with 400 ms more per sync raised the p99 to 3.2 s, and 20% packet loss to 4.9 s,
while `status` called the node `ready`. A paused leader stalled its shards for 1 s.

Five detectors had grown one bug at a time: a monitor of appends, one of links, a backoff after stalls, the longest stall, and the balancer's slowdown. Each
compared a node with a fixed limit or with its own last minute, so a fault that lasted became normal.

## Design

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who judges? | Each node itself, from delays in its peers' health messages | The leader of shard 0: reports take seconds, and that node may be the slow one |
| Which statistic? | The lowest of the maxima of four 0.4 s buckets | A mean or a percentile: one long stall raises it as much as a lasting fault. A median misses 20% loss. |
| Compared with what? | The peers' recent sustained delay, or half their peak | Their current sustained delay: when all disks slow down, the first node to notice would be an outlier |
| Which end of a slow link? | The lower median over a node's links | Any link: both ends would be outliers |
| Which lane? | Round trips on the control lane, and the data lane's lag behind it | Round trips on the data lane: a hot leader queues there behind its own entries |
| Regions | Subtract each link's shortest round trip, except within a zone | Ratios alone: a single remote node looks exactly like a slow link |
| Overload or starvation? | A poll's delay, times the share of time without a CPU | The delay alone: a hot leader would move from node to node. A timer thread: the scheduler favors threads that sleep. |
| Heartbeats | The core's, and a thread that sends only while the core is late | A thread that always sends: twice the packets, in the simulator too |
| A starved machine | The silence timeout grows by the judge's own poll delay | A fixed timeout: after a pause of all nodes, each finds the others silent |

A leader that applies nothing for 5 s still steps down, since that also covers causes that no delay shows, such as files that cannot be created. It uses the same backoff as a relapse.

## What failed

- **The delay of the ticks hid a throttled CPU.** With 10 ms of every 100 ms, each tick ran at the start of a period, and the next was due at the start of the next.
  The node then passed for one with a slow disk. One more poll is now due between two ticks.
- **A handover needs the link that is broken.** At 20% loss the simulated fault was found after 1.5 s, but the leaders moved after 2.7 s or more. The lossy node also kept
  taking its peers for silent, and so never saw a successor that had been fit for 1.5 s. It now takes any fit one, and steps down after 0.3 s. Its followers do not wait for a notice.
  The leaders then moved after 2 to 2.5 s.
- **Three slow nodes of six are no tie.** A node compares itself only with those that share its shards, so two of them were outliers. That is harmless, since their shards keep a majority.
- **A backoff passed for unfitness.** One follower in its backoff kept a stalled leader from stepping down, and two left the third no successor. A backoff now only ranks a node last.
- **Backlogs just above the probes' interval differed by any factor.** With all links saturated, one that was a fifth slower became an outlier. The comparison now includes that interval.
- **A floor of 40 ms missed a CPU that was throttled every 20 ms.** That node was taken for one with a slow disk, and recovered once it led nothing. The floor is 12 ms.

## Measurements

The simulator's tests hold the limits: 100 ms after a kill and 400 ms after silence, at 20 phases each, and no late credit from 3 s after each slowdown.

Six real nodes ran `interactive-payday.toml` for 35 s, with a fault of 11 s on a node that led 11 of 64 shards. These are single runs of the dev profile on tmpfs, at only 200 transfers/s,
on a 32-core machine with a load average of 190 to 330. That starved all nodes, so the runs show what moves, and their times are upper bounds.

| Fault | Reported as | New terms | `resume_ms` |
|---|---|---|---|
| Kill | | 22 | 154 |
| Pause | | 22 | 1,412 |
| Cut off | | 22 | 1,136 |
| 200 ms per sync | `slow_disk` | 22 | 1,962 |
| 50 ms each way | `slow_network` | 22 | 1,714 |
| 20% loss | `slow_network` | 23 | 2,358 |
| A tenth of the CPU | `slow_cpu` | 22 | 212 |

22 terms are one move and one return of each shard. No run had a violation, and none was sustained. The silence timeout grows with the followers' own delays, so the
400 ms were not shown on real nodes. One healthy node reported `slow_disk` for 5 s, during the check after a load. A busy core's delay is now subtracted from the syncs too.

## On a quiet machine

`workloads/faults.py` ran at 30,000 transfers/s, and at half of that for the slow faults, before and after three changes. The first series had a prefill of a million and the second none,
and other work on the gateway lies between them. The changes were not measured apart, but each concerns other rows. [The manual](../docs/performance.md#failures) has the second series.

| Case | Before | Cause | Change | After |
|---|---|---|---|---|
| Paused; cut off | Resumed after 411; 394 and 430 ms | Not the election. A client suspects a leader after 250 ms, and probed its followers 150 ms later. The simulator does not run that search | The time for which the leader has answered nothing counts toward the 150 ms | 291 to 315 ms |
| Slow CPU; slow link | Up to 5%; 2% of each second's reads were late throughout the fault. The first missed the limit, with 98.9% | A gateway thread avoided a replica for 1 s after a failure, and then tried it again with real reads | It also avoids the peers that its core knows to be down or faulty | No second from the fourth on has over 1% late |
| 20% loss | In 1 of 4 runs, three of them on a busy machine, a fault was reported twice and the leaders had not returned after 13 s | Presumably the fault ended early and relapsed: loss silences links for seconds, and a fault needs a majority of live peers. That run's logs were not kept | A known network fault is compared with every peer that was heard in the last 3 s | Once in both runs, which proves little |

- **Wrong guess: the balancer.** Every run of the first series had 20 more terms than expected, even without a fault. They come with the restart that follows a prefill: the same load without one has none.
- **Network namespaces cost too much at the full rate.** The cut link at 30,000/s stayed overloaded after the node's return, on a host that also withheld CPU time. That rate now uses the `partition` fault.
- **Unexplained:** in one of two partitions, 26 requests did not finish within 5 s. They may be reads that the cut-off node answered with 503, which the generator never resends.
- **Ten minutes without a fault** were run only at 1,000 transfers/s, in the dev profile at a load average near 190. There was no new term and no fault.

### A survivor is not isolated

After a recovery, the only voter of its shards heard no peer, so it was `isolated` and failed `/readyz` while it served. Isolation now needs a shard that the node cannot commit alone.
A node cannot tell its own isolation from the silent death of all its peers, but whoever polls all nodes can. So `status` and the dashboard drop the fault if none of those peers answers.

## The outages of the old detectors

| Known issue | Now | Test |
|---|---|---|
| A node that sends heartbeats but cannot commit stops a shard for 6 s each time it leads again | Fixed | `a_node_whose_appends_are_lost_does_not_stop_the_shard_again` |
| A leader that cannot receive large packets stays if its node follows no shard | Fixed | `a_leader_that_receives_only_heartbeats_hands_over_although_its_node_follows_no_shard` |
| So does one behind a saturated inbound link | Fixed | `a_leader_behind_a_slow_inbound_link_hands_over_although_its_node_follows_no_shard` |
| A saturated inbound link delays credits until the handover | Fixed from 3 s after its start | `a_slow_inbound_link_delays_no_credit_after_3_seconds` |
| A leader that cannot receive large packets delays credits by 6 to 8 s | Remains, with about 2.5 s | `known_issue_a_leader_that_receives_only_heartbeats_delays_credits_until_it_hands_over` |
| A node that has sent nothing large gets a leader behind a slow outbound link, and keeps it | Remains: a link that delivers counts as load | `known_issue_a_node_that_has_sent_no_large_entry_gets_a_leader_behind_a_slow_outbound_link` |

The other outages of slow nodes remain, and no detector caused them: no election while all appends take over 15 s, no commit while the only follower fetches history,
and large batches that keep a blocked connection for 10 s.

## Two late answers

- **The requests that a partition left unfinished** were 9 reads at 37,500 transfers/s and 41 at 75,000, and none after a pause. A cut-off leader holds a read until its timeout of 1 s, and then drops
  it with `Overloaded`. A gateway thread with over 256 open requests resends no shed read, so it answered 503, just before the generator would have resent. The gateway now resends a read that was
  held that long. The cause was found by reading the code, and a test has the sequence.
- **A kill was noticed up to a tick late.** The dying process closes its connections before its listener, so most peers' first redial is reset and not refused. The link then waited for its next
  packet: in one log, the refusals came 1 to 165 ms after the resets, and the shard whose followers were late waited for them. The control lane now redials without a packet at first.

One run per row, of 30 s on the idle machine. "After" is `5b054887` with the later floor for storms. The last column is the time for which the host withheld the 32 CPUs.

| Fault | Transfers/s | Code | Resumed, ms | Unfinished reads | Credits, reads on time | Withheld, s |
|---|---|---|---|---|---|---|
| Cut off | 37,500 | `6731f75a` | 302 | 9 | 99.93%, 99.98% | 18 |
| Cut off | 75,000 | `6731f75a` | 324 | 41 | 99.88%, 99.97% | 3 |
| Cut off | 75,000 | After | 358 | 0 | 99.5%, **98.8%** | 16 |
| Paused | 75,000 | `6731f75a` | 306 | 0 | 99.88%, 99.98% | 1 |
| Killed | 75,000 | After | 99 | | **62%, 64%** | 150 |
| Two killed, five replicas | 37,500 | After | 102 | 0 | 100%, 100% | 3 |

In both bold runs, the lateness came from 7 s or more after the fault, and the generator itself lagged by 268 and 465 ms. They were not repeated, so the host is only the likely cause.
The redial's gain was not measured by itself. With 200 ms more per sync on every node, a run at 10,000 transfers/s and a load average of 200 had no election.

## Details as of `6731f75a`

### Faults

| Fault | Measurement | At least |
|---|---|---|
| `slow_disk` | The time of a WAL write | 80 ms |
| `slow_network` | The round trip on most of its links, beyond their distance. Packet loss shows as retransmission time | 35 ms |
| `slow_network` | How far entries and receipts trail heartbeats on most of its links | 1.2 s inbound; 4.4 s outbound, without any progress |
| `slow_cpu` | How long the core thread waits for a CPU. Its own work does not count | 12 ms |
| `isolated` | It hears none of its peers, and needs them to commit. If they are all down, only its own metrics and `/readyz` say so | 0.75 s |

A delay is a fault if it has recurred in every 0.4 s of the last 1.6 s, and is over three times that of a majority of the node and its peers. So one stall of under
a second is none, and if all nodes are slow, nothing moves. A peer counts with the longest delay that it has sustained lately: for 5 s, and for up to 60 s if it was long.

A link's *distance* is the shortest round trip that the process has seen on it, up to 300 ms. Nodes of the same `zone` have none. So regions
are no fault, and a lasting change of route is one until the node restarts.

### Effects

| | |
|---|---|
| Leaders | The node hands its shards over, or steps down after 0.3 s if the other voters are a fit majority. The balancer gives it no leader and no replica. |
| Reads | The gateways of its peers use other replicas, as they do for a silent node |
| `/readyz` | 503, unless its healthy peers are no majority without it |
| Recovery | The fault ends 3 s after its last sign, which stays in the window for 1.6 s. The leaderships return 3 s later. |
| Relapse | A fault within 60 s of that keeps them away for 30 s more, and for twice as long each time, up to 10 minutes. Meanwhile it still takes over from a node that has a fault, fills its disk or stops. A relapse of `slow_cpu` also keeps clients away for half of that time ([why](slow-replicas.md)). |
| Reports | `bursa status`, the dashboard and `/v1/status` show the fault as the node's state, and the cluster as `degraded`. See also `bursa_node_fault` and the alert `BursaNodeFault` |

### Failover

| The leader's node | Its followers campaign after |
|---|---|
| Refuses a connection, as after a kill | 5 ms |
| Sends nothing: paused, cut off or without power | 250 ms, plus their own recent scheduling delay |
| Sends heartbeats, but its core hangs | 0.7 to 1.1 s; about 0.4 s later for an idle shard among over 128 on a node |

A node sends to each of those peers every 100 ms. While its core is busy, a separate thread does so on its own connections. A campaign needs a majority that
has lost the leader, so one follower's bad link causes no election. Each further follower waits 20 ms and a round trip longer.

### Measured

Commit `1eb8f1d3`, with six nodes and the generator on one quiet 32-core AMD EPYC. Each run is 30 s of the interactive payday with HTTP/2 and no prefill, and has a fault of 10 s on a node
that leads 11 shards. So 22 new terms are one move and one return. A list has one figure per run. No run had a violation.

```sh
workloads/faults.py target/release/bursa 0.3 kill pause partition slow-disk slow-link lossy-link slow-cpu cut-link all-disks overload -- --prefill-transfers 0
```

| Fault | Transfers/s | Resumed after, ms | New terms | The workload's limits hold |
|---|---|---|---|---|
| Killed | 30,000 | 62 | 22 | Yes |
| Paused | 30,000 | 293, 291 | 22, 21 | Yes |
| Cut off | 30,000 | 291, 305 | 22, 22 | Yes; **no**, since 26 requests of the first 3 s did not finish in 5 s |
| Cut off by packet loss | 15,000 | 315 | 22 | Yes |
| 200 ms per sync | 15,000 | 1,228 | 22 | Yes |
| 50 ms each way | 15,000 | 278 | 22 | Yes |
| 20% loss | 15,000 | 746, 587 | 22, 22 | Yes |
| A tenth of its CPU | 15,000 | 219, 159 | 22, 22 | Yes |
| 200 ms per sync on every node | 15,000 | | 0 | No |
| None, in an overload | 120,000 | | 0 | No |

### Limits

- Clusters of one or two nodes have no outlier. Nor has a node of three while another is down.
- `slow_network` is not detected while a node sends and receives over 40 MB/s, since that traffic would follow its leaders.
- Without zones, a link that is slow from a node's start passes for distance.
- A saturated outbound link that still delivers is load, and no fault.
