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

Once the backlog was replicated (arrival.md), the condition on the term was removed again.

### No progress while every disk is slow

With all six disks capped at 20 operations per second, about 0.45 s per sync, shards accepted no new
transfer for 70 to 89 s, and later for 45 s. Service returned 3 s, over 11 s and 14 s after the three
caps were lifted, with other short faults overlapping. No answer was wrong, so the run passed: only the
log of outages showed it. One disk at 10 operations per second caused no outage of 2 s.

After the fix, the same cap was applied twice more. The log still showed long outages, and in the first
of the two runs 82% of the sends under the cap ended `unknown`. But the log counts only replies that
beat the client's timeout, mostly 2 s, so it cannot tell a slow shard from a stopped one. The record can.
A debit certainly committed under the cap if it was first sent under the cap and its height is at most that of
one which a client saw confirmed under the cap. That gives a lower bound.

| Commit | Cap | Longest outage | New debits per shard, at least | In blocks per shard, at least |
|---|---|---|---|---|
| `8f6a2c7` | 70 s | 33.3 s | 43 to 230 | 4 to 17 |
| `4876473` | 60 s | 24.3 s | 65 to 276 | 7 to 22 |

So no shard stops, and all accepted transfers again within about 2 s of the cap's end. But service is poor:
in each run, the one shard whose status was read more than 30 s apart had advanced by only 14 to 16 blocks,
and by two terms. So leaderships still move while every disk is slow.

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

The check was then repeated on separate machines after the last fixes, by a second tester who had not read
the implementation either. It had the exact P4 deadline, and `worker_threads = 2` on two nodes. Whether any entry was
large enough to use those threads is invisible from outside. Each run was made once.

| Commit | Faults | Load | Operations | Violations |
|---|---|---|---|---|
| `dbc4259` | One round of `local`, on one machine | 57 s | 137,321 | 0 |
| `8f6a2c7` | Two power losses of all nodes, and all disks slow | 130 s | 233,334 | 0 |
| `4876473` | Every fault in the table for six servers below | 470 s | 1,294,773 | 0 |

Each node's count of starts matched the schedule, so the start script no longer skips restarts. The node
with the full disk stayed up. Both runs on separate machines also logged an outage of about 2.5 s that begins
when the load ends, with no fault in force. The log closes its last interval only once all clients have returned.

### After the changes to history, catch-up, relays, audits and the gateway

A third tester, who had not read the implementation either, compared the documents with the checks. Each of
the twelve promises still had its check, but the load missed three documented paths.

| Gap | Change |
|---|---|
| All ids were version 4, so nothing reached the ordered id index | Half are now version 7, a quarter of them skewed by up to 20 s, on both sides of the 10 s limit. No check or limit changed. |
| A segment holds 131,072 events, about as many as an average shard gets in a whole run | `bursa bench` first writes history, so that segments are written, read and fetched during the faults. |
| Delegates are used only above 32 nodes | A run on 36 servers |

| Commit | Where | Load | Operations | Violations |
|---|---|---|---|---|
| `d7f14fe` | One machine, 6 nodes with relays: two kills, damaged segments, a wipe | 35 s | 185,239 | 0 |
| `d7f14fe` | One machine, 36 nodes: one kill | 20 s | 82,894 | 0 |
| `d7f14fe` | One round of `local` | 56 s | 111,452 | 0 |
| `25dc73c` | Six servers | 470 s | 1,278,149 | 0 |
| `25dc73c` | Nine servers, with relays | 240 s | 511,769 | 0 |
| `25dc73c` | 36 servers | 130 s | 466,910 | 0 |

Each run was made once. The tables below list the faults of the last three.

- With all disks slow, the longest outage fell from 24.3 s to 8.0 s. The partition that ends in a power
  loss rose from 7.1 s to 8.9 s, and three nodes against three from 10.0 s to 10.9 s. These are single
  runs with different settings, so none of the differences is attributed to the code.
- Only two of the four damaged segments were reported and repaired, the first after 337 s, when a wiped
  peer began its rebuild. That agrees with the documents, which promise a repair at the next read. It also means
  that damage to a segment that is never read stays undetected.
- The snapshot counts come from `/metrics`, sampled once a second, so they are lower bounds. Only nine of
  the 36 servers were sampled.
- The 16.9 s of the flooded shard on nine servers are two consecutive intervals in the log, of 3.0 and 13.9 s.
- Replacing a machine again delayed the schedule. The last power loss came 33 s into the 42 s of
  settling and final reads, instead of 2 s.

### After the fix to the timing of log entries on small clusters

A fourth tester, who had not read the implementation either, ran the check once on six servers with
default tuning. The faults were of the kinds that the table below lists for the short run.

| Commit | Where | Load | Operations | Violations |
|---|---|---|---|---|
| `132e335` | Six servers | 200 s | 563,701 | 0 |

All eleven faults ran on schedule, and the last ended 175 s into the run. Each node's count of starts
matched the schedule. The run had no earlier history and about 291,000 transfers over 8 shards, so it
is no evidence about history segments. It did not repeat full disks, wrong clocks or a cap on all disks.

The same tester, who had not written it, reviewed `d7f14fe`, which adds version 7 ids, and found the
check as strict as before. Only `generate_id` changed: no check, limit, timeout or required case did. It
does not draw from the clients' seeded generators, so it does not shift their sequences. A version 7 id
keeps 74 random bits, so accidental collisions stay negligible. The cost is that the unordered index gets
about 56% of the ids instead of all of them.

### After the second fix to that timing

A fifth tester, who had not read the implementation either, repeated that run once, with the same kinds
of fault, but with `wal_max_mib = 8` and `log_cache_mib = 1` so that snapshots occur.

| Commit | Where | Load | Operations | Violations |
|---|---|---|---|---|
| `638234b` | Six servers | 200 s | 554,411 | 0 |

- All eleven faults ran on schedule, and the last ended 176 s into the run. Each node's count of starts
  matched the schedule, and no node logged an error.
- `/metrics`, sampled about once a second, showed at least 948 snapshots written and 4 installed. All 4
  were on the wiped node, so the run is no evidence about a snapshot sent to a follower that only lags.
- The longest outages were 3.3 s for a power loss of all nodes and 9.8 s for three nodes against three,
  against 4.0 s and 10.8 s at `132e335`. These are single runs with different settings, so the differences
  are not attributed to the code. The log again showed an outage at the end of the load, of 2.3 s, with no fault in force.
- Like the previous run, it had no earlier history, full disks, wrong clocks or cap on all disks.

## Faults and outages of the last runs of 0.1.0

Four runs with `--config`, each made once, passed with no violation and no node that
exited by itself. All used virtual servers, a separate client with 4 cores, TLS and a quota of 128. The
machines' speed varies by up to a factor of 2, and their network runs through tunnels that use their cores.

| | Six servers | Nine servers | 36 servers | Six servers, short run |
|---|---|---|---|---|
| Commit | `25dc73c` | `25dc73c` | `25dc73c` | `638234b` |
| Cores per server | 2 | 1 | 1 | 2 |
| Shards; block interval | 8; 100 ms | 9; 100 ms | 36; 200 ms | 8; 100 ms |
| `wal_max_mib`; `log_cache_mib` | 8; 1 | 8; 1 | Defaults | 8; 1 |
| Other settings | `worker_threads = 2` on two nodes | `routing = "relay"` | `--payers-per-node 1` | None |
| Earlier history, from `bursa bench` | 1,600,000 transfers | 1,000,000 transfers | None | None |
| Load | 470 s | 240 s | 130 s | 200 s |
| Operations | 1,278,149 | 511,769 | 466,910 | 554,411 |
| Audits with money in flight | 1,353 | 500 | 359 | 757 |
| Snapshots written; installed, at least | 1,758; 11 | 825; 3 | None seen | 948; 4 |

An outage is a period of 2 s or more in which a shard accepted no new transfer before its client's timeout.

### Six servers

| Fault | Longest outage, including the fault |
|---|---|
| Power loss of one node, three times, once while it was cut off | None |
| Power loss of all nodes for 1 to 3 s, five times | 4.3 s |
| A partition for 5 s that ends in a power loss of all nodes for 2 s | 8.9 s |
| Power loss of all nodes after the load, while the run settles and reads its transfers | Not measured |
| One node cut off from its peers, in both directions or in either one, for 8 to 10 s | None |
| Three nodes cut off from the other three for 10 s | 10.9 s |
| One node paused for 10 s | None |
| 5% packet loss, with duplicates, reordering and jitter, for 10 s | None |
| Clocks off by 400 days and by an hour | None |
| One disk at 10 operations per second for 15 s | None |
| All disks at 20 operations per second, about 0.45 s per sync, for 60 s | 8.0 s |
| One disk full for 15 s | None |
| All disks below the reserve for 10 s | 10.3 s of `disk_full` |
| Four history segments damaged on one node | None. The node detected and repaired two during the run. |
| One node's `state/` wiped, with a power loss during its rebuild | None |
| A machine destroyed, and replaced after about 35 s | None |

### Nine servers, with relays

| Fault | Longest outage, including the fault |
|---|---|
| The link between two nodes cut for 10 s, three times in both directions and three times in one | None |
| Two or four links to the flooded shard's preferred leader cut for 10 s, three times | None |
| One node paused for 10 s | None |
| Power loss of two of the flooded shard's replicas for 15 s | 16.9 s for that shard, 2.8 s for others |
| The same for another shard, with both nodes also cut off | 16.4 s for that shard, 2.5 s for others |
| One node's `state/` wiped | None |
| Power loss of all nodes for 2 s | 4.4 s |

### 36 servers

Above 32 nodes, the defaults use [relays and delegates](past-measurements.md#scaling-overview).

| Fault | Longest outage, including the fault |
|---|---|
| Power loss of one node for 8 s | None |
| One node paused for 10 s | None |
| Four links of a node cut in both directions, then five of another in one, for 10 s each | None |
| Six nodes cut off for 10 s | 10.9 s |
| Power loss of all nodes for 2 s | 4.3 s |

### Six servers, short run

| Fault | Longest outage, including the fault |
|---|---|
| Power loss of one node for 6 s | None |
| Power loss of all nodes for 2 s, twice | 3.3 s |
| One node cut off from its peers, in both directions or in either one, for 8 s | None |
| Three nodes cut off from the other three for 10 s | 9.8 s |
| One node paused for 10 s | None |
| 5% packet loss, with duplicates, reordering and jitter, for 10 s | None |
| One disk at 10 operations per second for 15 s | None |
| One node's `state/` wiped after a power loss | None |

## Checking a rewind

Version 0.2.0 promises what survives a recovery or a restore. The check had left those out, because a shard that
loses committed entries is not linearizable.

| Option | Verdict |
|---|---|
| A second, weaker checker: unique ids, debits equal to credits, the audit | Not built. It would not see a stale read after the recovery, nor a loss on a shard that kept its majority. |
| Derive the lost interval from the `recovered` events | Not built. The system under test would excuse its own losses. |
| Mask the replies that may be lost, and run every check on the rest | Chosen |

A reply is masked if its shard had two replicas on the lost nodes, it ended after the shard's intact time, and it began
before those nodes were killed. The intact time is the later of two: 1.5 s before the last `healthy`, and the time in
`recovery-report`. So a report that claims too much fails the run, and one that claims too little gains nothing. Masking makes
a write `unknown`, which leaves the rule that each debit has exactly one credit. That rule alone catches a transfer that one
end lost, repeated or paid again. Three checks use the unmasked replies: `credited` at an intact destination, account ids,
and cursors.

One record holds one rewind, since two overlapping intervals would mask most of a short run. Successive records use the
same cluster, and the checks of sequences and account ids read the whole log.

### P4 from the save

A client cannot see the destination's height at a save, but a read that starts later gives an upper bound. The documented
exception is a source with no replica that knows of the commit. From outside that is a source which answers nobody, so a
receipt is exempt if its source was silent for 1 s before the deadline. The deadlines from arrival and after a fault still apply to it.

### What the runs found

All runs were on one 32-core machine with a load average of 45 to 65 from other work, in the dev profile.

| Run | Result |
|---|---|
| `history`, 3 nodes, 3 rounds, seed 2 | Failed: a new transfer stayed `unknown` through 120 s of an archive outage. **The check was wrong.** See below. |
| `nodes`, 3 nodes, 2 rounds, seed 5 | Failed: a node handed its leaderships over and exited with 0, as it does on SIGTERM. The check sends no such signal, and the sender is unknown; the machine was shared, and its process ids wrap at 32,768. The same seed passed at `77fe349`, which does not explain it. |
| All three disk images of one shard, and two of another, rolled back on loop devices under load, with `--rewound-shards` | 63,360 transfers had one debit and one credit. 1,367 restored debits had another sequence than their credit, and three account ids were issued twice, as the documented limits allow. One id was paid twice: with the amount 405 before the rollback and 406 after it. |
| `--config` with TLS, twice: a node added, drained and removed, and the archive moved; three archived objects damaged or deleted, then `repair-archive` | Passed, with 1,141,433 and 926,319 operations. A backup from the damaged archive was refused. |
| Payroll files by hand, 33 forms | Two were accepted with a doubtful reading, and are refused now: two short rows joined by a lost line break, under a header with three more columns; and `2`, a tab and `500.00`. |

I first reported the failed run as a shard that had stopped, and guessed that a wiped node led it before it had rebuilt its id
index. The files' times refuted that: the shard sealed four more segments in those 120 s. The probe's id was version 7 and
backdated by 13 s, so it lay in the range of an archived segment, and only the archive could tell whether it was new. The probe
during an outage now sends two ids for every shard, one of version 4 and one of version 7 that is past every archived range, with the
same timeout. The load still sends backdated ids, which must settle once the archive is back.

Disk images are not in `local`, since loop devices need root.

### The last runs of 0.2.0

Commit `0f3d14c`, with `local` in the dev profile, on one 32-core machine that other work kept busy. Each run was made
once, and none had a violation. These figures include no run on separate machines.

| Scenario | Seeds, on five nodes unless stated | Operations | Faults | Time per run |
|---|---|---|---|---|
| `nodes` | 10, 12; 11 on three nodes | 668,205 | 57 | 110 to 121 s |
| `history` | 10, 12 | 750,180 | 10 | 41 to 44 s |
| `rewinds` | 10, 12; 11 on six nodes | 653,216 | 12 | 89 to 101 s |
| `archived-rewinds` | 10, 12 | 3,337,191 | 8 | 132 to 148 s |

An operation is one read or one transfer of a batch, including those that fill history. The six erases count as one fault,
as do the six leader kills. The form in `cargo test` took 161 s on two cores of that machine, at commit `77fe349`.

## The promises of 0.3.0

A sixth tester, who had not read the implementation either, compared the documents with the checks.

| Promise | Gap | Change |
|---|---|---|
| A shed attempt saves nothing | `overloaded` was recorded as any other `unknown`, which excuses a debit, and no load caused it | It is an outcome of its own, and such transfers are never resent |
| Several entries in flight give the same answers | No shard had more than about 1,000 transfers pending | `bursts` |
| `insufficient_funds` is justified | The check allowed a balance below amount plus `max_fee`, and took any attempt with the id as the cause | It needs a balance below the amount, a payer that is not frozen, and an attempt with the logged fields that was neither refused nor shed |
| WAL damage on every replica loses nothing | Only one node was damaged at a time | `DamageWalOfAllReplicas`, also during a burst |
| No shard rewinds by itself | Only `status --wait` had to fail | No reply of such a shard may lie between the loss and the operator's command |
| The refusal of `recover-shard`, the report's cursor, retained histories, `resume-shard`, `resend` | Not run | One step and one check each |

The earlier faults, their order for a seed, and all timeouts are unchanged. New faults follow the shuffled ones.

| Question | Options | Choice |
|---|---|---|
| How to overload a shard | Pin its node to a core; pause its majority; stop and continue its leader | The last, at 400 ms stopped and 20 ms running. It depends least on the machine's speed, and the leader stays. The other two were not tried for this. It shed 23% to 80% of 393,216 transfers, on 2 cores and on 32. |
| Where to flip a bit of the WAL | At random; inside a known transfer's id; inside an entry, by the documented layout | The last. A random bit seldom hits one shard on all three replicas. I searched the WAL for the ids of three transfers, whole and by halves in both byte orders, and found none. |
| How to know that a confirmed transfer was lost, although clients resend it | | The ledger lacks it, or accepted its id again without `replayed` |
| Where the resend runs | As a fifth record of `rewinds`; as a scenario | A scenario. As a fifth record it added 106 s to `archived-rewinds`, the longest test. |

### What these runs found

All ran on one 32-core machine in the dev profile, with a load average of 40 to 135 from other work.

| Run | Result |
|---|---|
| `nodes`, before the WAL was repaired by entry | Failed as it should: after two flipped bits on each of three nodes, no shard had a leader for 120 s. It passed once the repair was in. |
| The resend, with and without an archive | **Failed both times.** `bursa resend --max-fee F` withheld a transfer whose payer had the amount but not amount + F, although no fee was due, and all that it funded. Repeating the command did not help. |
| The same | Under congestion the command exited with 3 after about 400 transfers, so it needed 8 and 12 runs. |
| A second restore from one store | Refused, since the store had backups of two clusters. The check was wrong, and now deletes the store after a restore. |
| `bursts` on 3, 4 and 5 nodes, seeds 2, 0 and 3, six rounds in all | Passed, with 5,492,214 operations. 1,050,182 ids were shed in every attempt, and none landed. |
| `rewinds` on 4, 5 and 6 nodes, seeds 0, 5 and 6 | Passed, with 710,890 operations |
| The resend, once both faults were fixed (`cd33f2b`), with the same check | Passed three times, once with an archive. No run exited with 3. |
| All of `local`, seed 1, at `cd33f2b` | Passed, with 5,062,419 operations and 45 faults, in 698 s |
| All of `local`, seed 2, at `6e68613` | Passed, with 4,939,786 operations and 45 faults |
| `cargo test --test promises` on two cores, at `fdde9f8` | Passed in 226 s. It took 161 s at `77fe349`, under another load. |

The run at `6e68613`, by scenario, on one busy 32-core machine:

| Scenario | Operations | Faults | Time |
|---|---|---|---|
| `nodes` | 235,562 | 22 | 134 s |
| `bursts` | 847,304 | 7 | 54 s |
| `history` | 537,782 | 5 | 76 s |
| `rewinds` | 250,878 | 5 | 126 s |
| `archived-rewinds` | 1,767,899 | 4 | 175 s |
| `resend` | 72,692 | 1 | 21 s |
| `archived-resend` | 1,227,669 | 1 | 84 s |

## The wallet operations

Holds, refunds, splits, references, closures, the feed, past times and exports each brought promises that no black-box run checked.
The checks were written from the API's page and the replies of a running node.

| Question | Options | Choice |
|---|---|---|
| Whose accounts the wallet clients use | Their own, outside the record, as payroll does; those of the payers | The payers'. Holds then compete with transfers for the accounts near zero and meet frozen payers, and captures and legs get P1 to P5 and linearizability from the existing checks. The price is a leg index in every event's key. |
| How to check a hold's state | A model of its own; a condition on the log's position | The last. `held` is true between two events and an ending after one, so the existing search applies. |
| Which times to read | The checker's clock; those of the account's own lines | The last, 1 ms either side. The bounds then fall on events, and clocks of other machines do not matter. |
| How to get every required case on a slow machine | More clients; a scripted prelude; a longer load | The load continues until the clients have produced each case. A prelude would count cases that met no load. |
| Whether CI runs the wallet through recoveries | In `rewinds`; in a scenario of its own | A scenario that CI does not run. CI gets no longer, and the exceptions below had too few runs to rule out a false alarm. |

At a load average of 250, `history` met no congestion: the flooder's nine batches of 250 each took longer than the shard needed to
credit them. A longer load would not have helped, so half of the floods are now one batch of 2,048.

### What these runs found

No run found lost or doubled money. Each alarm was traced to its cause:

| Alarm | Cause |
|---|---|
| `id_conflict` for a hold came before the position that it needed | The check was wrong. It took the capture's debit for the id's first use, which is the creation. |
| After a recovery, a resent split was accepted without `replayed` although it had debits | Documented: the resend pays the missing legs. The absence now applies to the last debit. |
| After a recovery, a debit had no hold | Documented: the creation was lost and the capture restored. Its resend is `replayed`. A void of it answered `id_conflict` and not `hold_captured`. That was fixed, and is now checked. |
| A hold expired 4 to 6 blocks late | No hold expires until the shard's recovery ends, and the shard serves nobody meanwhile. The API's page had no such exception, which was reported. The two blocks now count from the `recovered` event. |
| After a recovery, two payments seemed to be accepted after a reply had shown them | The check was wrong. It took an `id_conflict` for proof of a split's last leg, which a later resend paid. |
| A confirmed transfer was in no retained history | The check was wrong, and had been before the wallet. The call began before the loss, waited through the recovery, and replayed an acceptance of the new history. Such a reply no longer counts as a lost confirmation. |

Two exceptions come from the documentation and not from an alarm: a restored capture has the recovery's time, and a split that lacks legs
can reject a refund that its complete form would allow.

All eight scenarios then passed side by side with seed 1 at `1d96e40` (5,234,063 operations, 49 faults), and with seed 2 at `981ffc7`
(5,278,512 operations, 49 faults).

Use through HTTP and the command line found what the load does not try:

| Steps | Finding |
|---|---|
| A closure's target begins to close, and the request is repeated with another | `swept` was the total over both targets, and was reported as paid to the second |
| A statement's cursor is sent with another period | It was accepted, and the page had a balance from outside that period |
| A capture for a frozen payer | The command advised repeating it, which cannot help |
| `transfer --leg issuer=1` with an admin token | It burned the money, although HTTP refuses a system account |

## Assets, payroll over HTTP, five replicas and upgrades

A model that wrote none of Bursa compared the check with the guarantees of 0.4.0, and added what it did not send. [Its runs](promises-0.4.0.md) are recorded separately.

| Gap | Now |
|---|---|
| Captures with legs | Clients derive the second payee from the hold's id, so their captures race as equal and as conflicting ones. The debits must be all legs of one capture, adjacent, and within the hold. |
| Monthly limits and seizures | Half of the limited customers have a monthly limit, and they also send splits and captures. A seizure passes a freeze and a limit, and uses none of it. |
| Assets through recoveries and restores | `wallet-rewinds` has the limited customers, and checks the second asset's debts. A restored debit counts toward a limit, but may exceed it. |
| Payroll over HTTP | Two commits, or a commit and a cancel, race through two nodes. `paid_count` is linearizable against the payer's log, `reserved` is exact, and `complete` implies every credit. After a rewind, the check releases payroll and commits every draft again, and each row must then be paid exactly once. |
| Five replicas | `five-replicas` kills, pauses, wipes and rolls back two nodes at once, reboots one beside a dead one, and changes the count to three and back. |
| Upgrades | `upgrade` replaces the base binary node by node, rolls back, upgrades again and finalizes, with a wipe and a reboot in each mixed phase. The base binary runs the payroll files meanwhile. The faults of `nodes` follow with the full load. |

CI runs neither of the two new scenarios.

| Alarm | Cause |
|---|---|
| A mint's rejection was missing from the log | The check was wrong. It ignored the issuer's rejections, which no earlier load had caused. |
| A retained transfer was `paid` without a debit | The check was wrong. It looked a posting up under its own payer, and not under `first_payer`. |
| `bursts` shed no id, in three of four runs | Its fault stalled only the leader, which is now replaced after 250 ms. It stalls all three replicas, and then shed over 200,000 ids in each of three runs. |

## Mistakes

- I guessed that mint and burn were operations of their own. They are transfers with the issuer, so
  their separate model went, and they now get every check that a transfer gets.
- One all-node power loss was planned for the first run but fell after its end, because replacing a
  machine delayed the schedule. It is not counted above. In the last run the same delay moved one to
  the moment the load ended, so it hit the settling of transfers instead.
- In the third run the start script took a zombie for a live node, so one node stayed down through
  three intervals. That only made the run harder.
- A batch waits for its slowest shard. So when some shards are unreachable, the log of outages shows
  all of them, and it overstates a partition's effect.

## Details as of `6731f75a`

### The load

The run creates and funds its own accounts. Half of the transfer ids are version 4 and half version 7, and a quarter of the
latter are skewed by up to 20 s. Most requests are abandoned after 2 s, so that a paused node runs them late.

| Client | Does |
|---|---|
| Payers, `--payers-per-node` (3) | Send batches, resend to other nodes, and race each other with resends, conflicting fields and cancels |
| Readers | Read balances, transfers, shard status, audits, statements, periods and past balances; follow events and the feed; export |
| Flooder | Offers shard 1 sixteen blocks' worth of receipts at once |
| Operator; account creator | Mint, burn and freeze; create each account through two nodes, and pay it at once |
| Token admin, and a token user per node | Create and revoke tokens for one account; use valid and revoked ones, in and out of scope |
| Checkout, 3 | Create holds, half of which expire within 0.2 s, and race their captures, voids, cancels and resends |
| Payments, 3 | Send references and splits, and resend them with other fields. Refund transfers, legs, captures and refunds in three parts, of which two fit. |
| Transactions, 2 | Race transactions of up to 16 postings over a group's accounts, with their resends and cancels. Postings have ordered sources and fund later ones. Some end with one that must fail. |
| Closers, 2 | Close a new account while the others pay it, spend from it and hold its funds |
| Limited customer | Opens an account of a second asset with a daily limit, and exceeds that with concurrent transfers and holds through three nodes |
| Payroll | Starts three runs of each payout at once: one is killed, and one may have another name or other references. Then repeats it. |
| Burst senders, funders and cancellers | In `bursts`: send large batches to one shard at once. A tenth repeat an id, with the same or another amount. A fifth are paid by an account near zero, which other shards fund meanwhile. Only unknown outcomes are resent, and shed ones are not. |
| Bulk payer; late resender | With history: seal segments during the faults; resend and look up ids that only old segments hold |

After the faults, the load continues for up to two minutes if a required case is missing. If only the end of the events is, the other clients stop after one minute, so that a slow reader can reach it. The run then resends every unknown
transfer and a sample of the settled ones, voids every hold, waits for each closure and until no money is in flight, and reads all
events, balances and statements.

### The promises and their checks

The unit tests falsify a correct record to show that each of these checks can fail.

| Promise | What must hold |
|---|---|
| P1 | Every accepted transfer has a debit. Every debit has exactly one equal credit, and every credit has a debit. |
| P2 | In each pair, the debits and the credits carry the sequences 0, 1, 2, ... |
| P3 | No balance is negative at any point of the log. The final audit equals the first plus mints, burns, fees, shortfalls and their repayments. |
| P4 | A receipt is credited within `delay_bound_blocks` of its save, unless its source answered nobody for 1 s meanwhile. A reported backlog is credited within the bound whatever happens. After a fault, every receipt is credited within the bound plus 2.2 s. No block exceeds the quota, and no pair is halted. |
| P5 | The fee is within the `max_fee` of an attempt that can have landed. |
| Idempotence | An id has at most one debit. Every reply repeats its fee and sequence, and only the first lacks `replayed`. An external id has one account. |
| Finality, Cancel | Every rejection is in the log and is its id's only outcome. `credited` never returns to `saved`. |
| Holds | A hold ends once, by a request that was not refused or by its expiry. `held` never exceeds the balance. A capture pays its payee at most the hold, before it expires. An expiry is not early, and at most two blocks late, counted from the end of a recovery if one intervenes. Every reported state is linearizable. |
| Refunds | The refunds of an original never exceed what it paid the refunder. `refund_exceeds_original` and `unknown_original` are true. |
| Splits, References | The debits of an id are all legs of one attempt, with no other event between them. `credited` covers every leg. Events and statements have the reference that was sent. |
| Transactions | The debits of an id pay every posting of one attempt in full, with no other event between them. A source pays only once the earlier ones are empty or at their `max`. |
| Closure | A closing account pays only captures and sweeps. Every closure completes. At `closed` the account is empty, `swept` is credited, and no event follows but rejections. |
| Assets, Limits | No movement has two assets, and the second asset's final audit equals its log. A payment or a hold is `limit_exceeded` exactly if the day's payments and the open holds leave too little. |
| Feed | The reader gets each shard's log exactly, with consecutive `index`. "Caught up" includes all that any client saw before the request. |
| Past times, Export | A period in either order, an `as_of` balance, and an export's balances and event count equal those of the final log. An export sums to its supply, and a failed one leaves no file. |
| Refusal, overload | Every debit and every rejection has an attempt that was not refused, denied or shed as `overloaded`. No `retry_later` follows a committed outcome. |
| Reads | Every reply is true of some prefix of its shard's log. That prefix includes all that any client saw before the call began, and nothing that was requested after it ended. |
| Audit | Every audit balances, and includes each mint and burn confirmed before it began. |
| Isolation | No transfer within a shard pays a fee or is refused for congestion. |
| Revocation, scopes | No read or write is accepted outside its token's scope, on the wallet routes too, or if it began after the revocation succeeded. |
| Payroll | Each row is debited and credited at most once, under any name or reference. A row reported as paid is paid, at most one run reports it as paid now, and exit code 0 means all rows. |
| Recovery, restore | Only a rewound shard loses anything, and only after the time in its report. All checks above hold for the rest, so a transfer is at both ends once or at neither. What was `credited` at an intact destination is kept. No account id is reissued. A cursor past a lost event is refused. |
| Retention | A shard that lost its majority's state answers no client before the operator's command. `recover-shard` refuses a shard with an intact majority. The retained histories list every confirmed transfer that a recovery lost, and their `paid` and `missing` are true. |
| Recovery report | Its cursor is accepted, matches its event count, and precedes every event that a reader saw and the shard then lost. |
| Resend | `bursa resend` ends with 0, and has then paid every transfer that the old cluster confirmed, once and to the payee's new id. |
| `/readyz` | Stays 200 on the other nodes while one is killed. |
| API | Replies have the documented form. Each rejection's reason held at its position in the log: `insufficient_funds` needs a balance below the amount, whatever the fee. A frozen account never pays. |

The schedules below check the promises about `healthy`, restored files, page repair and the archive: each fault must end
as its row says, and the record must still pass.

| Not checked here | Why, and where instead |
|---|---|
| Memory, descriptors and latency beside a hostile client; isolation between two destinations | These are measurements. `crates/cli/tests/cli/isolation/` |
| A rollback of disk images | It needs root, and may reissue ids. The simulator |
| Power loss, partitions, slow or full disks, wrong clocks, relays | They need separate machines |
| The 10 s for which a cut-off node shows its status to a revoked token | It needs a partition. `crates/cli/tests/cli/tokens/` |
| S3, damaged objects of an archive or a backup, the upgrade from 0.1.0 | They have scripted tests: see archive and storage |
| A damaged or missing snapshot on every replica; payroll after a recovery | They have scripted tests |
| Closures and exports through a recovery; `bursa resend` of holds, refunds and splits | They have scripted tests |
| How payroll files are read; the dashboard; the binary protocol | No node fault is involved, or the check has no such client |

### Scenarios of `local`

Each of `--scenarios` starts five nodes (`--nodes`) with six shards and 100 ms blocks, and runs its faults `--rounds` times.
Between faults it waits for `bursa status --wait`. The wallet clients run in `nodes`, `pipeline`, `history` and `wallet-rewinds`.

| Scenario | Fault | Also required |
|---|---|---|
| `nodes` | SIGKILL of one, two or all nodes; of the flooded shard's leader, six times; SIGSTOP for 3.5 s | Every shard commits while one node is down |
| | Six erases in turn, each as soon as the cluster is `healthy` | Every shard commits while the erased node is down |
| | `chmod -R` on one of two stopped nodes | It votes without the other |
| | `state/` wiped, damaged, or restored with each of `--copy-tools`: `cp`, `tar`, `rsync`, in place or not, all files or some | No operator is needed |
| | The same, while a second replica lags and the third is down | The commits that only the third holds survive |
| | The same with a disk image, which a hard link emulates, with and without a reboot | The same, although after the reboot nothing on the node shows the rollback |
| | A reboot, which empties the runtime directory: of one node, of all, and of one beside a dead voter that then returns | No operator is needed |
| | `recover-shard`, with and without `--node`, while one replica is down | Exit code 1 |
| | On each replica of a shard, a bit flipped in another recent WAL entry, and one in that append's header or directory | No operator is needed |
| `bursts` | 12 batches of 4,096 at once, so that the leader has several entries in flight. It is killed, also while its followers are paused. | |
| | The same batches, with all replicas killed and their WALs damaged as above | No operator is needed |
| | 48 batches of 8,192, while SIGSTOP leaves the leader a twentieth of the time | Some ids are shed in every attempt |
| `pipeline` | With `pipelined_records_min = 1`, a shard's followers are paused until its leader's metrics show several entries in flight. The leader is then killed, paused or wiped, or all replicas are killed or rebooted, three times each. | The nodes count at least 2,000 entries behind another in flight |
| `history` | Bits flipped in one segment and in the id index on all three replicas; on two, with the third wiped | Every copy of the segment regains its original bytes |
| | A directory archive with a local limit of 1 MiB disappears; also with a restart of all replicas, or a wipe | Every shard commits new ids of both versions |
| `rewinds` | Two replicas lost while the third lags, then `recover-shard`: once with all nodes killed during it, once with the old disks returning, the second with `--recover` | The cluster becomes `healthy` |
| | All three replicas restored from copies | It stays stopped until `recover-shard`, and then becomes `healthy` |
| | Two backups under load, every node destroyed, and a restore onto another number of nodes | `backup verify` passes |
| | All three replicas replaced by current copies, and rebooted | It stays stopped until `resume-shard`, and loses nothing |
| `wallet-rewinds` | Those of `rewinds` but for the last, with holds, refunds, splits and transactions | A restored capture is `replayed`, and a resend completes a split or a transaction |
| `archived-rewinds` | The same faults, with an archive. Each loses a whole sealed segment. | |
| `resend` | A backup under load. Money then passes through a chain of new accounts, every node is destroyed, and the restore and resend follow. | |
| `archived-resend` | The same with an archive, and with `restore --export` | |

### Separate machines

Create a cluster with a small quota, so that one flooder can congest a shard, and deploy it. Run the check
on another machine, and inject the faults by other means within `--duration-seconds`.

```sh
bursa init --hosts @hosts --shards 8 --block-interval-ms 100 --receipt-quota 128
bursa-promise-check --config bursa-data/client.toml --bursa bursa --duration-seconds 300 --record record.json
```

| Flag | Use it |
|---|---|
| `--bursa PATH` | To include payroll and exports |
| `--history-transfers 400000` | To fill segments on shard 0 first, before faults of history or the archive |
| `--partitions` | If the faults block links. P4 then counts from a receipt's arrival. |
| `--rewound-shards 2,5` | If those shards will lose their majority and be recovered. They may then lose what only they held, from any time of the load. |

The cluster needs an admin token, at least two shards and no other clients. The run leaves accounts, tokens and minted money
behind, so never use a production cluster. The log lists each period of 2 s or more in which a shard accepted nothing.

### Limits

- Reads come from leaders, so a follower's state is checked only once it leads.
- An outage that ends within two minutes does not fail the run.
- `pipeline` has small entries in flight. `bursts` offers the load for several large ones, and does not confirm that state.
- A record holds one rewind, and has no tokens, payroll, closures or exports then. The record is held in memory.

### How each promise is checked

Three independent checks run in CI. The simulator checks P1 to P5, idempotence,
finality, cancel, refusal, reads and the audit under random faults. The
promise check checks the promises from outside, on real nodes. It covers Isolation only in part,
and leaves out disk image rollbacks, partitions, power loss and the other cases that its page lists. The
model check explores the receipt and window protocol, and the verification of disks, exhaustively.

These scripted tests add the exact cases:

| Promise or fault | In `crates/simulator/tests/` | On real nodes, in `crates/cli/tests/cli/` |
|---|---|---|
| P1 and P2 through leader changes and partitions | `simulator/failover.rs` | `recovery.rs` |
| P1, P3 and idempotence through crashes and lost disks | `simulator/recovery.rs` | `recovery.rs` |
| Old, rolled-back and damaged disks | `simulator/recovery.rs`, `simulator/restores.rs`, `simulator/verification.rs`, `simulator/duplicates.rs` | `reboots.rs`, `restores.rs`, `wal_damage.rs` |
| Damaged segments, and the archive | `simulator/history.rs` | `history.rs` |
| Backups under load, their restores, the resend after one, and moves and outages of the archive | `simulator/backup.rs` | `backup/` |
| `healthy` and `/readyz` | `simulator/health.rs` | `health.rs`, `id_index.rs` |
| P4 and P5 under floods | `simulator/backpressure.rs` | |
| P4 without a source majority; isolation of a dead destination | `simulator/failover.rs` | |
| P4 from the save, through elections and a lost source | `simulator/arrival.rs` | `arrival.rs` |
| P4 with blocked links and relays, up to 1,000 nodes | `simulator/routing.rs` | |
| Reads on followers and deposed leaders; `credited` through leader changes | `simulator/reads.rs` | |
| Finality; reads at a cut-off leader; wrong clocks | `simulator/failover.rs` | |
| Holds: races, failover, the archive and restores | `simulator/seeds.rs` | `http/holds.rs`, `backup/holds.rs` |
| Full, stalled, slow and failing disks | `simulator/disks.rs` | `full_disk.rs` |
| Slow, silent and distant nodes | `simulator/node_health.rs` | `health.rs` |
| Recovery of a rewound shard | `simulator/rewinds.rs`, `simulator/forks.rs` | `rewinds/`, `recovery.rs` |
| Retention, keys, reports and moved copies | `simulator/retention.rs`, `simulator/rewinds.rs`, `simulator/restores.rs` | `rewinds/operator_commands.rs` |
| Closure | `simulator/seeds.rs` | `transfers/closures.rs` |
| References, refunds, splits and transactions, also archived and restored | `simulator/history.rs`, and `crates/ledger/tests/ledger/{details,transactions}.rs` | `transfers/details.rs`, `backup/details.rs` |
| Revocation, scopes and the one map | `simulator/tokens.rs`, `simulator/one_map.rs`, `simulator/recovered_map.rs` | `tokens/`, `tokens/one_map.rs`, `scopes.rs` |
| Heavy, stalled and idle clients | | `isolation/` |
| Adding, draining and restarting nodes | `simulator/membership.rs` | `membership.rs` |

Performance has the measured times to resume after a kill, a pause and a
partition.
