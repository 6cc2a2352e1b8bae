# The delay bound from the save

## Problem

The backlog lived in the destination leader's memory. With its leader killed three times a second, a
flooded shard took 17 to 21 blocks against a bound of 11. Receipts that had arrived waited for a source
without a majority in 7 of 16 trials. A pair with two blocked relays could wait 187 s among 1,000 nodes.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is replicated? | Receipts that their block cannot credit, logged once and credited by reference | Every receipt: written twice. Only positions and ages: the contents still need the source. |
| Blocks that pass during an election | A new leader keeps a block with unused quota open until all sources report, for at most R blocks | Holding every seal: short terms would never refill the quota. Holding grants: a dead source would stall the others. |
| How followers learn of a commit | A one-way notice in the packets of the deliveries; at once if a client stops at `saved` | Raft's own broadcast: it has a response, and follows every entry. Answering after all followers confirm: the slowest one sets the latency. |
| When they persist it | With the next entry, or after one idle tick | Every tick: more syncs under load |
| A blocked path | Probe both corners and four detours at once, on existing connections | More turns at a direct connection: that is the handshake storm of transport.md |

## Results

| Case | After |
|---|---|
| Leader killed three times a second, 5 real nodes | 4 blocks from save to credit |
| The same in the simulator, blocks of 100 and 500 ms | 4 blocks |
| Source majority and destination leader killed at `saved`, real nodes | 156 of 156 credited in repeated runs, after one failure (below) |
| Both relays blocked, 1,000 simulated nodes | 3.0 s from submission to `credited` |
| The link between two leaders blocked, 16 simulated nodes | 1.1 s direct, 1.6 s on the grid |

## Cost

`examples/throughput`, alternately, on 32 cores with a load average of 45 to 60, so times are only
indicative. Build, exchange and apply in ns, each the range of three runs. Entries stayed at 17.4 and
23.8 bytes per record. Feedback grew by one byte. The commit notices' packets were not measured.

| Commit | 1,000 transfers per entry | 20 per entry |
|---|---|---|
| Before the replicated backlog | 189-210, 71-83, 39-46 | 653-853, 385-503, 123-134 |
| With it | 181-201, 73-78, 42-44 | 873-1065, 548-672, 139-151 |
| Later, before the split of `Outlink` | 181-213, 74-87, 38-44 | 569-1058, 394-754, 122-156 |
| After the split | 203-216, 84-88, 45-46 | 713-971, 467-632, 125-144 |

The third row includes the second and spans both, so the spread hides any difference. An earlier,
steadier comparison of 0.1.0 with all changes of the day gave an exchange of 67-70 against 79-82 ns,
and equal build and apply. That difference was not attributed.

## Bugs and wrong guesses

- Queueing first shared the entry's credit limit. With a limit of 1 each receipt took two entries, and
  the random-fault test did not settle. It has its own limit now.
- Unprompted feedback counted as an answer, so a blocked link never timed out. Seeds in which a link
  stays broken found it, and then that an incomplete grid can have no detour. Raft peers serve as one.
- A follower took a commit notice only from its known leader, but the close of the control connection
  can overtake it. The real-node test failed once. A scripted test reproduces this race, which is the
  likely cause; that run left no evidence.
- A new leader prompted each source once. When that was lost, a rewound destination never heard from
  an idle source, and a lost credit went unnoticed. It now repeats the prompt.
