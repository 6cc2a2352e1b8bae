# Failures of one seed in 100,000

## Problem

At commit 41055ce, 5 of the seeds 600000 to 700299 failed, and two of them read as lost data. Each was traced at that
commit, with log lines that change no timing. Each fix has a scripted test that fails when that fix alone is taken out. The
three fixes to the simulator leave the traces of seeds 654866, 622417 and 621062 equal up to the former failure, so those
seeds pass on the same course.

| Seed | Report | At fault | Cause |
|---|---|---|---|
| 646469 | A shard stays degraded | Product | `healthy` came before a state record was durable |
| 654866 | P1: saved, but in no history | Checker | It had skipped a history that it could not read |
| 622417 | Last copy deleted | Checker | A fault erased the other copies 80 µs before a verified deletion |
| 621062, 633334 | Panic | Simulator | Only the newest map got machines for its nodes |

## Healthy too early

A replica on copied files had compared its log and reached the floor at 848 ms. It became valid in memory, and so ready,
as that state record was *queued*. The seed saw `healthy`, stopped all nodes 11 ms later, and damaged their WALs. The replica
came back suspect, and the leader had lost its last entry. A suspect replica cannot say that it never had that entry, so
the shard rightly waited for an operator.

No damage is needed to break a promise this way: after a power loss of all nodes, that replica and one other do not form a
majority. Readiness already waited for the record that makes a replica a voter, and now waits for this one too.

My first guess was the log repair. The damaged replica never fetched entries 14 to 19 from a peer that had them, because it
traces backward from the lost entry 20. That is harmless: with two valid replicas, the peer is elected without it.

## A blind checker

While shards may lose entries, the checker collects every payment that any replica applies, and requires each answer to be
among them. A restart makes it read a history from the start. An archived object had been corrupted on purpose, which
excused the read, and so the checker silently saw nothing of that shard on any restarted node for 2.6 s.

| Option | Verdict |
|---|---|
| Excuse answers of a shard that is unreadable | Checks less, just while faults overlap |
| Give the checker a copy of everything that was ever written to the store | It would no longer see that a test's deleted objects were not uploaded again |
| **The store keeps the former contents of what a seed damages, for the checker's handle only** | Chosen. It removes an excuse |

## A deletion that no protocol can prevent

A former member asked the leader for its last event at 11.905 s, and was told that the history held it. It decided to
delete its files at 12.3744 s. At 12.37977 s the seed overwrote all three current members with old files, and at 12.37985 s
the deletion reached the disk. The checker had counted the former member's log as the last copy in between.

I expected a verdict that had outlived its epoch. But it was true when it was given, and when it was acted on. No node can
verify another's copy and delete its own in one atomic step, and the promise is that the shard's history contains what is deleted.

| Option | Verdict |
|---|---|
| Excuse every deletion for some time after a fault | Hides the deletions that a fault provokes, which are the ones to find |
| Count a state as deleted from its verdict on | A verdict that is in flight during the fault is then reported instead |
| **At a fault, do not count a state that its node has already released** | Chosen. If it is still on disk at the next check, it counts again |

A verdict and the leader's next message can still both be in flight during a fault. No seed has drawn that.

## Damage beyond the promise

Seed 43912, from an earlier sweep, was thought to be fixed by 2e3427a. It still failed there, and at 41055ce. Two replicas
had lost their snapshots, which were the only copies of the committed entry 29 of term 7. The seed undoes such damage, but it
had matched entries below a snapshot by index alone, and the third replica held a superseded entry 29 of term 6. The shard rightly
stayed closed. The seed now follows each entry's predecessor, as the repair does.

## A node without a machine

A majority that had not heard of a recovery committed a map with a new node. The recovered map had a higher version, so
the simulator ignored that one, and then indexed its machines with the new node. A real node looks the address up in its own
map at each dial, and retries a node that is absent or no longer listed, so it needed no change.

## A biased search

Four of the first five failures needed a data-loss phase, which a quarter of the seeds have. So the next sweeps ran
with temporary changes to the draws:

| Bias | Seeds | Failed |
|---|---|---|
| Three more faults that destroy state, half the gaps, no data-loss phase | 15,000 | 0 |
| A third of the first phase, and always a data-loss phase | 20,000 | 1 |
| The same, with two more rounds of loss, and half of their waits cut to 1/4 or 1/30 | 6,000 | 6 |

Short waits did the most: they make recoveries overlap. The seven failures, and one unbiased seed, had these causes.

### A leader hint that outlives its history (product, two seeds)

A recovered shard reconciled for ever. A node had heard of a term that a rollback, or a concurrent recovery, then superseded.
A timeout lets a sender accept a lower term, but this node sent nothing to that shard. It answered every search with its old
hint, which outranked the true one on the asking node again. A node now answers with the leader that its replica follows.

Letting the replica overwrite the router's hint was shorter, but a heartbeat of a superseded leader could then erase the
announcement that fences it. My first test passed without the fix: one transfer got through between the true answer and
the stale one. Five transfers took 13 s.

One of the two seeds had two recoveries in the same 32 ms, and so the same epoch. There are no spare bits for the node in a
term. The two then look like one history, and by my reading any conflict between them stops the shard as diverged. This was left.

### A delayed recovery that rewinds a later one (product, one seed)

A recovery waited for disk space. The operator recovered from another node, and the shard served. Then the first write
succeeded, with an epoch drawn at *that* moment, and replaced the working history. That history was retained, but no operator had asked for
this. A delayed request and a paused process did the same.

| Option | Verdict |
|---|---|
| Abandon the pending recovery on news of another | Its state has already applied uncommitted entries, and a cut-off node has no news |
| Draw the epoch when the request arrives | A paused node receives it late |
| **Draw it from the node's clock at the survey, which the plan carries** | Chosen. A node that already knows of a later epoch also refuses, or leaves consensus at once |

### A recovery that repeats a lost event (one seed)

Timestamps stood still after a clock jump, and a returning replica discarded an entry without retaining it. A recovery can
replay a lost credit with the same index, height and time. If the whole history is then equal, nothing is lost, but the last-copy
check follows entries, not events. Teaching it to compare events would add an excuse. A recovery instead advances the shard's time by
1 to 64 ms, so none of its events equals a lost one.

### The checker (four seeds)

- **Two commands in flight.** It took the first recovery to complete after the last command as final, although the last command's
  rightly replaces it. It now accepts that replacement, once, and only on the node which that command chose. A later seed
  added the documented case of an earlier command that wins by its node's clock.
- **A retained segment that a fault had removed.** The excuse for a damaged file ended when the replicas had repaired theirs.
- **A retained segment that was evicted.** A crash between discarding a state and installing the next brings back the old snapshot,
  without the log that recorded an eviction. The replica could not compare its history, and retained it. The check now accepts a copy
  in the archive that it has verified. `retained show` cannot read that segment.

## A capture that straddles two segments (product)

Seeds 1010183 and 1020659 at f272f84 answered a transfer as `replayed` although its id was a captured hold's. In both, the capture's
payment was the first event of a segment. With the record before it unreadable, the payment looked like a transfer's, and a found
payment excused the failed read. On a shard that has had holds, a payment that starts a block no longer does, and the leader answers `unknown`
while a part of the id's history is unreadable. A flag on the payment would be exact, but changes the stored layout.

## An acknowledgement from before a rollback (product)

One biased seed panicked in the Raft library. All three disks had been rolled back twice, the same leader won the same term, and a delayed
acknowledgement from its first time named an index beyond its log. It committed alone, and sent an append that followed no entry.
A leader now drops such a response. A delayed one that names an index within the new log cannot be recognized.

## A restore over the only replica

One biased seed copied old files onto a shard's sole voter 50 ms after its recovery, from before the shard had moved there. No state was
left, which the promises exclude. The seed now skips such a restore.

## A report that nobody received (product)

A leader was cut off while the entry that reopens its shard was uncommitted, and was recovered again. That recovery applied the entry,
took the first one as finished, and reported a cursor after the first one's loss. It now keeps the earlier cursor unless the reopening
is known to be committed.

## A waiting split that forgot its restored legs (product)

Seed 860107 at ad7f10e stopped a replica on a debit beyond its window. A recovery had restored some legs of a split, and the resend waited
for window. Its second deduplication did not reach back to those legs, so it paid all of them against the window of the missing ones. The seed passes
once a waiting split carries its paid legs.

## The last sweeps

At ad7f10e, 8,000 unbiased seeds and 3,500 with the strongest bias failed once each, on the last two faults above. At 7072095, 8,000 with that
bias had failed three times. No sweep has followed those two fixes.

## Sweeps of 0.3.0

At commit `933137e`, `bursa simulate --seeds 8800000..8900000` injects 1,889,979 faults, and 18 of the 100,000 seeds fail:

| Seeds | Example | Cause | Since then |
|---|---|---|---|
| 8 | 8806904 | A recovery from a follower that had resumed on copied or damaged files omits its last entry | [Fixed](bugs/losing-candidate-omits-entries.md) |
| 6 | 8834708 | A redeployed first state serves, once its nodes and their witness have all been erased | [Fixed](bugs/N3-redeployed-first-state.md) |
| 2 | 8860873 | The clone of a replica that was replaced before the drill takes over its shard | [Narrowed](bugs/clone-of-moved-replica.md) |
| 1 | 8808310 | Markers from before a power loss hide a lost append, and a committed entry is replaced | [Fixed](bugs/stale-markers-hide-lost-append.md) |
| 1 | 8897313 | The checker panics, since it cannot read a leader's ledger at the end of a recovery | [Fixed](bugs/checker-reads-ledger-in-job.md) |

With those fixes, seed 9303833 [failed for a documented limit](bugs/K5-recoveries-ordered-by-clock.md). The seeds 9500000..9600000 then passed at `3e6b023`, with 1,899,711 faults.

## A tie and a late witness

Two seeds failed at `0b6b7a9`. In both the [checker was wrong](changed-checks.md#tied-recoveries-and-late-witnesses), and each passes there with its check replaced.

| Seed | Report | Cause |
|---|---|---|
| 9725847 | Last copy | Two commands, 5 ms apart, recovered shard 0 in one epoch: node 3 at index 156, and node 1 at index 196. The checker kept one start per epoch, the lower, and so missed entry 193 in node 1's snapshot. |
| 9722260 | Recovery report | Shard 2 was recovered at 16.656 s and opened at 16.706 s. Node 2 started at 16.698 s, and had not heard of that when old files replaced all other nodes' at 16.749 s. No disk then knew of the recovery, which is a [documented limit](../docs/guarantees.md#limits). The checker took node 2 for a witness because it ran at the opening. |

The first trace also showed a product bug that no check had reported: [both recoveries of shard 1 kept serving](bugs/tied-recovery-outside-placement.md).

## Three liveness failures

Three seeds failed at `0b6b7a9`, and identically at its parent. Each passes at `0b6b7a9` with its fix.

| Seed | Report | At fault | Cause |
|---|---|---|---|
| 9788663 | A recovered shard stays closed | Product | [Its peer never confirmed its new leader](bugs/report-during-seal-never-confirmed.md) |
| 9787386 | A fourth replica stays `recovering` | Product | [A power loss interrupted its recovery](bugs/interrupted-recovery-leaves-replica.md) |
| 9792698 | Resent transfers time out | [Fault injection](changed-checks.md#bit-flips-in-a-damaged-segment) | One page of a segment, bytes 24 to 248, was damaged on all three replicas, at offsets 150, 173 and 240. No intact copy was left to repair it from. |

## Three known issues

The seeds 9600000..9700000 passed at `dfeec79`. Five of 9700000..9800000 failed at `0b6b7a9`, as above. Three of 9800000..9900000 failed at `d314955`:

| Seed | Violation | Cause |
|---|---|---|
| 9839326 | A debit is not credited in time | [Restarts with a log gap delay the election](bugs/restarts-with-log-gap-delay-election.md) |
| 9843537 | A freeze version returns to 0 | [The first state was redeployed on every witness](bugs/first-state-redeployed-on-every-witness.md) |
| 9860209 | A shard stays degraded | [Each former replica stops a recovery with a wrong clock](bugs/each-replica-stops-a-recovery.md) |

Each now has a fix in the product and a scripted test, and no check changed. The next 71,000 seeds passed:

| Seeds | Commit |
|---|---|
| 10000000..10013000 | `54ecf51` |
| 10013000..10029000 | `09a17dd` |
| 10029000..10040000 | `93d6e6a` |
| 10040000..10056000 | `34f8515` |
| 10056000..10071000 | `c1c38b4` |

## Two known issues at `b9ed40a`

The seeds 12200000..12272500 passed at `3248659`, and 12300000..12310000 at `bc6654c`. Two of 12310000..12410000 failed at `b9ed40a`, and both fail in the same way at `3248659`. Their causes are read from the traces, and neither lost a commit.

| Seed | Violation | Cause |
|---|---|---|
| 12330268 | Shard 0 stays leaderless | Damage took the only entry of the last term from both logs that had it. That is [the remainder of K14](bugs/K14-repaired-log-stays-leaderless.md). |
| 12343302 | Shard 1 stays leaderless, and shard 0 waits for it | A node's clock had jumped back, so both of its recoveries [passed for a clone's](bugs/N68-recovered-clone-fences-live-cluster.md). |

## Sweeps of 0.4.0

At `fda4689`, three of the seeds 20001000..20021000 failed, and two of 21000000..21020000. Each passes with its fix.

| Seed | Report | At fault | Cause |
|---|---|---|---|
| 20006204, 20009161, 20017465 | P3: an audit's `recovery_adjustment` | Checker | A seal repaid a debt after the cut |
| 21008665 | A replica is never verified | Product | A restart adopted an append of an abandoned log |
| 21014575 | Shard 0 stays leaderless | Fault injection | An entry lost its only copy beside a stale replica |
| 12330268, on 0.3.0 | Shard 0 stays leaderless | Product | Two leaders had each lost an unreplicated end |

### A shortfall after the cut

The checker compared the sum of the captures with the model's current shortfall, which was constant until debts could be repaid. It now compares each
shard's capture with that shard's shortfall between the last observed state before the epoch and the first one in it. Accepting any earlier shortfall would
have passed a capture of the wrong epoch. The three seeds keep their history digests.

### An append from a file's earlier use

A partial restore left a later WAL file in place. The start erased the appends that continue its first block, but the file had been reused, and its
rest held appends from a lower position, still beyond the restored end. The log reached that position in the same file. After a kill, the next block passed for an
append that was synced without its record. The replica came back in term 2 instead of 6, and stale, beside another stale one.

| Option | Verdict |
|---|---|
| A new salt after each restore, required of every later append | An old append could still stand in for a damaged one |
| Delete such files | They are the reserve of a full disk |
| **Erase every header at or beyond the end, and the file's first block last** | Chosen. A crash in between leaves a file that the next start reads again |

My first test passed without the fix, since the log never took the same file at the same position. It now varies the abandoned log's length.

### A stale replica cannot deny an entry

Only the leader had entry 121, and damage took it. Other damage cut a follower's WAL below the position in its `node` file, so that it was stale. The same disks
result if both had committed the entry, and the shard rightly waited. The promise requires a copy "unless all other replicas know that they never had it", but the seed
counted the stale one as knowing. It now undoes that damage. A rollback that no start detects is drawn as before.

### Two lost ends

The leader of term 2 had lost its entries 21 to 25, and the leader of term 3 its own entry 25. The third replica had 24. A replica gave up its lost end only if no peer's log
ended above its readable one, so each waited for the other. But a single lost entry of term 3 is in no log that ends in term 2. The rule now asks whether the peer may
share a lost entry, and a test enumerates all short logs. If the later leader has lost two entries, the first may be of term 2, and the shard must still wait.
The earlier reading of this seed, as a remainder of K14, was wrong: that one needs an unapplied membership change, and stays.

### Directed seeds

At `6c91e14`, 3,000 seeds from 21100000 drew only WAL damage on every node and one other kind of fault. Three failed.

| Seed | At fault | Cause |
|---|---|---|
| 21101206 | Product | A rebooted replica's floor included entries that only a log without a snapshot had, and it lagged too far to fetch them. The third replica could have, but heard only of that log's lost end. A gap query now carries the floor too. |
| 21102457, 21102979 | Fault injection | Two of three replicas were stale or lost, which waits for the operator. The seed had missed that a WAL's lost appends make every replica on it stale, whichever shard they belonged to. |

At `a7242b3`, one of 5,000 such seeds from 21200000 failed. In 21203723, two voters had lost their snapshots, and with them the membership. The third had been down so long
that the placement no longer named it, so their verifications never asked it. A replica without a membership now also asks each node that has queried it.

With that fix, 5,000 directed seeds from 21300000 passed, and so did the ordinary seeds 21400000..21412000.

### 100,000 seeds at `63e12e7`

Two of 30000000..30100000 failed, both on liveness after a recovery, and both at a replica that had yet to get a snapshot. Each passes at `ad76348` with its fix.

| Seed | Report | Cause |
|---|---|---|
| 30015251 | A node never answers the fence | The fence arrived while a job deleted the replica, and was dropped with it. The end of that job now answers it. |
| 30064345 | A replica stays `Recovering` in the old epoch | It had stored the survivor's incarnation from the old leader. A recovery resets that to zero, so it took the new leader for an earlier process. An empty replica now keeps the incarnations of one epoch only. |

Keeping the survivor's incarnation across a recovery would not do, since a rolled-back survivor has a lower one than its peers know. My first test of
the second passed without the fix: the shard's preferred leader took over, under a new id.

### 100,000 seeds at `c5710b13`

Two of 5000000..5100000 failed, with 1,610,353 faults in all.

| Seed | Report | Cause |
|---|---|---|
| 5048633 | A shard is still degraded after 60 s | A learner had 75 segments to repair, and each waited a second for a silent source. The source that completed the last repair is now asked first, and the seed passes with that. |
| 5091773 | A learner cannot read a segment | A sole voter was rolled back and sealed the segment again with other events. The learner kept the former list of segments. It now compares its files with each new leader's list. |

## A failed relink of retained segments (product)

Seed 71006526 at `6731f75a` was the one failure of 30,000. A node rebooted during a rebuild, and a write error stopped its start from linking the retained
segments back. The start only logged that, so the replica's snapshot named another history's files, and a recovery from it would have had an unreadable history.
The start now fails, as it does for any other write error. A full disk still does not stop it.

## An unexplained fee with several assets

Seeds 72000000 to 72099999 at `7adcc3c4` had one failure. In seed 72073130, a debit of a later asset paid a fee of 2 that neither a base fee nor a competing bid explains to the checker. The
run has a quota of 1, and packet loss, duplication and reordering had begun 0.6 s before. The likely cause is [a base fee that was not committed](bugs/KA15-uncommitted-base-fee.md).
