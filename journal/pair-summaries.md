# Pair summaries

## Problem

Any pair can show that a shard was rolled back, so each new leader probed every other shard: 2.5 messages per ordered pair, at about 20 µs in all ([KD3](bugs/KD3-start-probes-every-pair.md)).
Only a new leader's first contact is needed, and nearly all of those change nothing. The rewritten pacer had not helped: 4,096 shards still took 102 s and 522 CPU-seconds to start.

## Options

| Option | Verdict |
|---|---|
| Serve once the three witnesses have answered | Wrong. A debit that is credited within a block is never reported to them, so only its destination knows of it |
| Probe only the pairs that the shard has used | Wrong. A rolled-back shard does not know which those are |
| Nodes list the pairs that were ever used | Helps only a cluster without traffic |
| One sum of digests per shard and node | One receipt in flight would spoil a sixth of a shard's pairs, and leaders would share a table across threads |
| **Each leader sends one summary per asking node, with a digest per used pair** | Chosen. The others were rejected by reasoning |

## Design

A node asks each shard's leader once for all of its own new leaders. The leader answers after an entry that it built after the query, as it answers a probe. The comparison still takes a step per pair, but no message, link or entry.

- **A summary replaces a probe only if that would change nothing at either end.** Both streams, their windows, both shards' account counts and the log of closures must be equal, and nothing may be in flight or halted.
  Any difference causes the old probe, and only that halts a pair. So the rules that detect a rollback exist once, and a spurious difference costs only time.
- A shard's witnesses, and the shards that it witnesses, are always probed. The wait for witnesses is unchanged.
- A silent shard is asked once a second per node, for as long as it is silent. Before, every new leader probed it in every block, and it held a part of the window of probes.
- The 5 s for the shards that are no witnesses start at the last summary or probe. No new timeout decides anything.
- It applies above 256 shards, from cluster version 9 on.

## Measurements

Cross-shard messages between nodes, in the simulator, with 384 shards on six nodes, until 4 s after the first transfer:

| | Probes | Summaries |
|---|---|---|
| First start | 407,499 | 14,068 |
| Power loss of all nodes, with 768 used pairs | 370,924 | 15,903 |
| One node killed | 91,762 | 4,979 |
| First transfer when three of six nodes restart | 8.1 s | 5.7 s |

`workloads/idle-shards.sh` with 4,096 shards, confined to 8 cores of a busy machine, one run each:

| Build | Load average | First transfers | CPU time until then | Memory |
|---|---|---|---|---|
| Before, release profile | 58 | 102 s | 522 s | 5.0 GB |
| After, dev profile at optimization level 1 | 141 | 11.0 s | 48 s | 1.6 GB |

At a load average of 225, where the nodes got one core in all, 2,048 shards took 46 s and 50 CPU-seconds in the dev profile.

## What remains

**A pair is probed if either shard has created an account since they last exchanged a message.** A cluster that creates accounts on every shard, and whose pairs are mostly idle, therefore starts as slowly as before.
That probe is what lets the peer expose the loss of the account when the witnesses were rolled back too, and what lets a source save a transfer to it while its shard is down.
Skipping it would end both. Taking the count from the summary would keep both after a full start, but still store 230 bytes per pair on every replica. Neither was built.

## Failovers on full CPUs: not shown to be fixed

The delay bound with hundreds of shards per node ([many-shard-overload.md](many-shard-overload.md)) stays a known issue, because no run reproduced its violation, with or without summaries.
The runs had 1,024 shards, the mix of `scale.toml` for 30 s, and two kills 13 s apart. Six nodes of the dev profile and the generator shared 6 cores of a busy machine, at load averages of 31 to 63.

| Offered per second | Build | On time | p99 | Shards resumed after each kill | Nodes' CPU time | Violations |
|---|---|---|---|---|---|---|
| 45,000 | Probes | 2.9%, 91.8% | 12.4, 4.1 s | Unknown and 10.5 s; 0.7 and 1.9 s | 102, 117 s | 0, 0 |
| 45,000 | Summaries | 98.2%, 99.9% | 2.4, 1.5 s | 1.0 and 4.4 s; 1.5 and 1.3 s | 89, 104 s | 0, 0 |
| 120,000, an overload | Probes | 1.5% | 19.7 s | Unknown | 140 s | 0 |
| 120,000, an overload | Summaries | 26%, 20% | 10.3, 11.9 s | Unknown | 132, 138 s | 0, 0 |

"Unknown" means that the generator reported no shard as led by the killed node. The two builds also differ by unrelated fixes of the same day.

On two shared cores, at 30,000 per second and with a third kill at the instant of the second, one run with summaries had no violation either. But it had 1,365 elections, the first kill's shards took 37 s to resume,
and 47,597 transfers stayed unknown. The build with probes credited almost nothing for 48 s at a load average of 112, and its check did not finish. A second run with summaries, at 193, could not inject its faults.
No profile was obtained, so the cause of those elections is not isolated.
The fall to 8,000 credits/s after a kill appeared in no run on six cores. The probes of 170 new leaders would explain it, but that is a guess.
