# The black-box promise check

## Problem

The simulator and the crates' tests are written with knowledge of the code, and they replace the
network, the disk or both. This check was written from the promises, the API reference and the requirements,
without reading the implementation, and it drives real processes.

## How to check linearizability

| Option | Verdict |
|---|---|
| Search for a linearization, as Knossos and Porcupine do | Not built. The search is exponential in the number of concurrent calls, and one run here has up to 124,000 calls with unknown outcomes, which never end. |
| Compare only final balances with the accepted transfers | Not built. It sees neither stale reads nor the order of credits. |
| Take each shard's event log as the order of writes, and place every reply in it | Chosen. One greedy pass is exact. |

The log comes from the system under test, so it is checked too. Every event needs a request that can
have caused it and that began early enough. Every reply needs its event. Pages read during the faults
must equal the final log.

The run creates its own accounts. That costs about 1.5 s, and lets it repeat on one cluster.

## Findings

### Receipts left the backlog without being credited

The very first run failed P4, with 12 violations. Two of four nodes were killed. Shard 1 had reported
backlogs of 37 to 41 receipts in three pairs at height 17, with a bound of 11 blocks. It kept its
majority and went on sealing blocks, but reported an empty backlog at height 34, and credited the last
of those receipts at heights 32 and 41. Two of three further seeds failed likewise.

There were two causes. The backlog is in the leader's memory, so a new leader must fetch it again. And
a source without a majority waited 1.5 s before it delivered, which was as long as the fault. That wait
is now 0.3 s, and the promises state that a new term restarts arrival.

The check changed with the promise, and this is a narrower promise than the one first documented. The
bound now applies when a later status shows that the term outlasted it. To keep receipts that cross a
failover under a deadline, a second check was added: once all nodes are ready, everything saved so far
is due within the bound plus 2.2 s of blocks. That figure is two documented elections, and was fixed
before the first run. The workload, the faults and the seeds did not change. An independent review
accepted the change, and found that both versions allowed one block too many, since the block of arrival counts
as 1. The deadline is now exact. The runs below, but for the last row, had the extra block.

### No progress while every disk is slow

With all six disks capped at 20 operations per second, about 0.45 s per sync, shards accepted no new
transfer for 70 to 89 s, and later for 45 s. Service returned 3 s, over 11 s and 14 s after the three
caps were lifted, with other short faults overlapping. No answer was wrong, so the run passed: only the
log of outages showed it. One disk at 10 operations per second caused no outage of 2 s.

## Runs

Separate machines were six virtual servers with 2 cores and a client with 4, 8 shards, 100 ms blocks,
a quota of 128, and TLS. These runs preceded any fix for slow disks.

| Where | Faults | Load | Operations | Violations |
|---|---|---|---|---|
| Separate | Power loss of one node and of all, two-way and one-way partitions, a pause, a slow disk, clocks off by 400 days, packet loss, all disks nearly full, one disk full, a replaced machine | 380 s | 1,292,135 | 0 |
| Separate | 41 drawn at random: partitions, pauses, slow disks, power loss of one node | 440 s | 758,580 | 0 |
| Separate | Seven power losses of all nodes, one of them 2 s after a wipe | 105 s | 358,237 | 0 |
| One machine, 2 cores | One round of `local` | 47 s | 75,638 | 0 |
| One machine | Four rounds of `local` each on 3, 4 and 6 nodes | 3 x about 230 s | 1,277,735 | 0 |
| One machine, `--config` | A rolling restart, `--recover`, and adding, draining and removing a node, with kills during the moves | 110 s | 332,485 | 0 |
| One machine | One round of `local` for each of four seeds, one of them on 2 cores | 4 x about 55 s | 412,761 | 0 |

The first of these used the original P4 check.

## Mistakes

- I guessed that mint and burn were operations of their own. They are transfers with the issuer, so
  their separate model went, and they now get every check that a transfer gets.
- One all-node power loss was planned for the first run but fell after its end, because replacing a
  machine delayed the schedule. It is not counted above.
- In the third run the start script took a zombie for a live node, so one node stayed down through
  three intervals. That only made the run harder.
- A batch waits for its slowest shard. So when some shards are unreachable, the log of outages shows
  all of them, and it overstates a partition's effect.
