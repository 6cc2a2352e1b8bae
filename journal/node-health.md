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
