# Bulk transfer

## Problem

On six machines at 6 M/s, a killed node hurt more when it returned than when it died. It pulled 235 to 280 MB/s, and the
hot streams fell to 90% on time. From the code:

- Segments came from the shard's leader, which on a hot shard has nothing to spare. Its core thread copied and encrypted them.
- They shared the one connection that carries entries and receipts to that node. A segment takes 42 ms at 80 MB/s, and six were queued.
- A shard fetched one segment per round trip and write, about 55 MB/s, while a hot one grows by 28 MB/s or more.
- The only limit was one write at a time, which says nothing about the peers.
- The snapshot was up to 8 s old when it was installed. The leader then sent up to 64 appends of 2 MiB at once, on that same connection.
- A leadership returned to a follower within 16 entries, whatever their size and whether or not it had applied them.

## Options

| Question | Options | Choice |
|---|---|---|
| Who serves segments | The leader; any follower, trusted; a follower, checked against the leader's digests | The last. A missing or damaged copy is fetched again from the leader, so a follower that lags or has diverged costs only time |
| Who paces | Each sender, with a queue; the receiver | The receiver, which needs no queue. A serving follower slows a leader on another node, so every node tells its peers whether its commits are slow |
| The signal | A fixed latency, which distant replicas always exceed; the save latency, which includes waits for a congested merchant; commit latency over a baseline | The last, at 150 ms. It must be below the 200 ms at which a leader shrinks its entries, which would hide the congestion |
| The floor | A fixed rate, which a hot shard outgrows; a share of the node's growth, which at the peak is so high that nothing yields | Growth is not charged, and the budget pays only for the backlog |
| Entries of a lagging follower | A reorder buffer, so that any connection will do; one append in flight; a lane of their own | The lane. A follower returns to the data lane only when nothing is in flight, or the next append would overtake and be rejected |

## Measurements

The simulator, with 200 KB/s per connection and a shard that grows by over half of that; `simulator/catch_up.rs`. A node is down
for 20 s. Each row turns one change off. The runs are deterministic.

| | Slowest commit of another shard, beside segments | The same, beside a backlog of entries | Leader's bytes to the node | Catch-up under load |
|---|---|---|---|---|
| Everything | 4 ms | 5 ms | 177 KB | 17.6 s |
| One lane for all | 1,539 ms | 3,500 ms | 182 KB | 18.1 s |
| Segments from the leader | 4 ms | 5 ms | 3,565 KB | 17.6 s |
| No newer offer | 4 ms | 5 ms | 665 KB | **12.3 s** |
| Whole probes | 4 ms | 676 ms | 585 KB | 19.6 s |
| One segment at a time | 7 ms | 5 ms | 192 KB | 18.7 s |

With a floor of 20 KB/s and commits of up to 400 ms, catch-up took 19.7 KB/s, and 186 KB/s two seconds after they became fast. Without the
signal it took 164 KB/s while they were slow.

- **The newer offer is a trade.** Catch-up takes longer, because a segment is larger than its entries and the leader's connection stays
  idle. I kept it, since the leader is what is scarce.
- **Whole probes were a surprise.** Raft repeats a probe with each heartbeat, and a probe carried up to 2 MiB. Five idle shards' probes filled the data
  lane with copies, which delayed their answers, which caused more. A probe of committed entries now carries one.
- The window gains little here, where the round trip is 0.4 ms and a segment takes 200 ms.
- The four bulk connections follow an earlier measurement between machines, 152 MB/s against 84. The simulator models neither
  them nor the bulk threads, and the condition for a handover was not measured by itself.

My first load generated each id's low half with the hash function's own multiplier. All ids then had the hash 0, and the test ran for ten minutes.

## Real nodes

Six nodes on one machine ran payday, and a payroll leader was wiped at 10 s and returned at 25 s. Other work kept the load average
between 130 and 230 on 32 cores, and loopback has no limit per stream. So these runs show that catch-up completes and that every answer
is right. They do not show a gain, and the target has to be measured on separate machines.

| Run | `payroll_large` on time, before | After | Last promotion after the return, before | After |
|---|---|---|---|---|
| 900,000/s, one after the other | 97.2% | 61.6% | 8.0 s | 17.0 s |
| 600,000/s, both at once | 36.4% | 37.4% | 11.0 s | 12.2 s |

The 61.6% run was already behind before the fault, and stayed so for 20 s after the last promotion. I take that for the machine's load, and
ran the second pair at the same time to share it.

## Details as of `6731f75a`

### Catching up

A replica that is behind must not slow down the commits of the others. Each lane has its own connections:

| Lane | Carries | Thread |
|---|---|---|
| Control | Heartbeats, votes, acknowledgements | The core's |
| Data | New entries and receipts | The core's |
| Large | Appends of 128 KiB or more, and those that follow them in flight | Bulk |
| Backlog | Committed entries for a follower that lacks over 8 MiB, four appends at a time | Bulk |
| Bulk | Segments and snapshots, on four connections per peer | Bulk |

- **Another follower serves the segments,** six per shard at a time, and they are verified against the leader's digests. The leader
  sends those that the follower lacks, and the state. A download that has taken over 2 s continues with the shard's new
  segments and then asks for a newer snapshot, so the leader has few entries left to send.
- **One budget per node** paces catch-up, repair, a follower's index build and the backlog of uploads. Its rate starts at 128 MiB/s,
  and doubles every 0.9 s while it is used up. It halves every 0.3 s, down to 32 MiB/s, while a leader on the node or on a peer takes
  150 ms longer to commit than at its best in the last minute.
- **Growth is free.** What a shard writes meanwhile is not charged, so the backlog shrinks at that rate under any load. A follower that
  its shard's commits wait for is not paced at all.
- **A leadership returns** once the node has had no replica catching up for 3 s, its own commits are not slow, and that replica has applied
  all but 8 MiB of the log.

## Queued requests

A node handles its peers before its clients. So a catch-up that took a simulated leader's CPU left its commits fast, and the rate rose to its maximum while requests waited for 5 s. Builds of the
statement index had hidden that by using up the budget. The driver now reports how long requests have waited for the core, and over 150 ms lowers the node's own rate. It does not mark the node as
congested, which would move leaders. `near_peak_load_transfers_are_on_time_beside_a_long_catch_up` then passed for 13 of 13 lengths of history with no index build during the catch-up,
where 3 of 12 had passed without the index. The effect on real nodes was not measured.
