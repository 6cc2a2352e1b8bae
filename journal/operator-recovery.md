# Taking away the power to discard

## Problem

Version 0.2.0 had five detectors of lost state, and each could end in committed data being thrown away. Tests on
real nodes found eight faults. Restored files of former members recovered every shard by themselves and forked the
ledger. `recover-shard` overlooked a follower whose leader it could not reach, and erased a working majority. A
revoked token could run it. Its report gave the time of an entry that never committed. A rolled-back shard served
before its peers had answered, and a move lost an acknowledged sign-up.

## What was removed

The nomination of a best log, the recovery that `resume-pair` started, the recovery by token, the release of a lost
replica's WAL records, and the assumption that only the last entry is uncertain. What is left is one state machine
with one enum of evidence, and one survey that the commands, `status` and the simulator's operator share.

The goal was less code, and it was missed: the change added about 1,800 lines net, outside tests. Retention with its
three commands, the key connection, the survey and the merging of revocations are all new.

## Moved copies

| Option | Verdict |
|---|---|
| Let the operator clear the copies, and let Raft elect | No rebuild and no jump of ids. But old copies of one moment also agree, and would issue account ids again to other customers. |
| **The ordinary recovery, with the whole best log taken as committed** | Chosen. One mechanism, and safe for old copies too. It costs a rebuild of two replicas, and needs every other shard. |

A new epoch outranks the true history, so resuming stale copies while the current members are unreachable would be
the original fork by another route. The command therefore also refuses when `client.toml` has more endpoints than
the newest map has nodes.

Copies of a first state must start without an operator. They now wait 3 s, in which current members push their map.

## When a state may be discarded

| Option | Verdict |
|---|---|
| Always retain, and delete once the rebuilt replica contains it | No new message. But every rebuild doubles the space of the segments, and a removed replica has nothing to compare with. |
| The probe that detects divergence | It compares log positions, and a losing log that is longer only by empty blocks would be retained each time |
| **Ask the leader for the last event** | Chosen. Events carry their time, so one equal event stands for the prefix. Across epochs the uncommitted tail is applied to a copy of the ledger first, since it may have been confirmed. |

Segments are retained as hard links. Renaming them is not atomic with the snapshot that refers to them, and copying
can fill the disk and so block the rebuild.

A lost replica used to apply nothing and to let the WAL go. It now applies its commits and takes snapshots. Pinning
the WAL instead would grow it for as long as the operator takes, so only a replica with a broken invariant does that.

## The key

A signed bearer credential on the client port would reuse the client's discovery, but it can be replayed, and an
expiry would depend on clocks. The peer port already proves possession of a key by mutual TLS, so the command
issues itself a certificate in memory and connects as a gateway does. It therefore needs to reach the peer ports.

## Revocations

A map used to forget a revoked token, so a returning node could not tell "revoked before the recovery" from "created
after it". The digest now stays. Refusing a map that revives one was rejected, since the node may need that map to
find the leader. Each node instead carries its revocations into every map that it adopts, and gossip orders maps by
version and then by their number of revocations. No stored layout changed.

## The report

The cursor is that of the highest entry that any reached replica knows to be committed, or that a majority holds in
one term. That also decides which new accounts keep their external ids. A shard that ran on from a rolled-back disk
reports the start of its history. The common point of a pair's streams looked like a better bound, but resends after
the rollback can extend it past the loss.

## A missed recovery

A replica that slept through a recovery cannot tell from its own disk that its commits are no longer a prefix of what was lost.

| Option | Verdict |
|---|---|
| Report nothing as intact unless every other replica answers with its state | Safe with no evidence at all. But the ordinary case, two lost disks, would always report the start of the history. |
| Record recoveries beside the operator's key | The command also runs with a node's key, on another machine |
| **Each node stores the latest epoch of every recovered shard in its node file** | Chosen. It replaces the replica's own fencing term, which was in memory too. It covers one shard, but only through nodes that the command reaches. |
| **A peer's resume count** | Chosen as well. A recovery opens only after every peer has committed a resume, and the next one has no report before every peer has answered. A peer whose count is above the shard's own has therefore seen a lost resume. No message or stored field is new. |

The count also rises when the peer was recovered, so a survivor that missed that resume reports the start of its history without need.
Two scripted tests failed before the change, each reporting 20 intact events after a fork at event 0: one shard with a power loss on
all nodes, and two shards with only the survivor reached. If no other shard and no reached node has a record, the two cases are the
same bytes on every disk.

## What the checker excused

The check of a report ran when a replica's recovery count rose while its history continued. It missed a recovery from an empty or
reread history, judged only the first recovery after a loss, ignored what was committed between the warning and the loss, and stopped
for good after any command during a fault. It now keeps the open history of each epoch, and judges each epoch when it first opens.

The random runs never lost a recovered history: a planted bug that ignores missed recoveries passed 1,000 seeds. With that fault added,
13 of 1,000 find it.

An unreadable segment was excused whenever the node had retained a file of that name. That hid a real fault. A rebuild overwrites the
retained replica's segments before its snapshot, so after a crash the old snapshot named another history's files, and a recovery from that
replica opened with unreadable history. A lost replica now links its retained segments back at start, and the excuse is gone. Deleting
the old snapshot before the download was rejected, since the replica could then no longer be recovered from. A retained history had also
counted as a copy without any look at its segments: a planted bug that omits the links is now found by 20 of 1,000 seeds.

## Asking the peers

Waiting after every election would make each failover wait for any dead shard. A rule by time since the start would
make early failovers wait too. A leader instead tells its followers that the check is done, and a restart forgets it.
Probes were skipped at genesis, to keep a new cluster quiet; an image of height 0 looks the same, so they no longer are.

## Wrong guesses

- **That restored former members would hear of their removal** (found by reading). They asked only while they have no leader, and three
  disk images elect one. A replica now also asks while the map places its shard on a node that holds no member.
- **That a held request needs no token check until it is released.** A revoked token then waited 5 s for its refusal.
- **That the planted late sync would still be found.** It was found through the automatic recovery that followed it.
  Now the shard stops instead, so the planted disk also hides the node file that reveals the loss.
- **That a map update in a random run always wins.** Four seeds restored the current members instead of former ones,
  and then rightly waited for an operator that the scenario did not have.
- **That equal resume counts mean the same resume.** One seed in 4,000 wrote history without end after two shards were
  recovered. That seed was lost with its build. Reading suggested a source that takes the account count of another fork
  without its gaps, so that the next recovery recreates up to 10^13 accounts. A scripted test confirmed the first half:
  a receipt was saved for a skipped index. Feedback now carries the number of skipped indexes.
- **That a replica's committed entries precede every loss.** In seed 488344 a shard was recovered at 217 events, lost that
  history too, and was recovered from a replica that had been down, with 234 events of the first history. It reported all
  234 as intact. Only the replica's own fencing term counted as evidence of a later epoch, although the other nodes had
  heard of its leader. The survey now passes on the highest term that any reached node knows of. Exempting the seed in the
  checker, since it lost no transfer, was rejected: a scripted test loses transfers the same way. That fix kept the terms in
  memory only; see "A missed recovery".
- **That one equal event stands for the prefix.** Seed 827705 reported a repeated credit, which was the checker's mistake: it joined two
  histories that had the same last event. A clock had jumped ahead, timestamps stood still, and two leaders had recorded the same event.
  The product made the same assumption, and a script showed it discarding the only copy of a confirmed transfer. Replicas now compare a
  checksum of all events that have the last one's time, up to 2^20. A fixed number of events was rejected, since a resent batch can be longer.
  So were the segments' digests, which can differ between replicas that wrote one segment in different formats.

## Evidence

The new scenarios were written after the fixes, so three planted bugs restore the old behaviour. The first seed that
finds each, counting from 0, was 186 for the recovery without an operator, 52 for the overlooked follower and 188 for
the report at the log's end. Without them, 6,000 fresh seeds passed, with 3,863 recoveries, 318 restores of former
members, 1,738 commands beside a working majority, 173 during other faults, and 1,599 reports checked against a loss.

## A cost

Entry times never go back, so one leader with a clock far ahead pins its shard's times until the real clock catches
up. The cursor stays exact, and the report's time stays on the safe side of the events' own times.

## Details as of `6731f75a`

### How it works

Each recovery starts an *epoch*: the highest surveyed one plus a random step. It identifies a history, and no clock takes part. The command
first *fences* every replica that it reached, which leaves its epoch for good unless it has changed since the survey. One atomic
write then makes the chosen replica the only voter. Nothing is reverted: after an interruption, repeat the command, or start an unfenced
majority, which rebuilds the fenced replica.

Both ends of each pair then read their histories backward to a common count and checksum, and copy the receipts that they lack, at 48 bytes of memory each.

### Returning nodes

A replica that a recovery did not reach stops when it hears of it, and asks its former voters.

| They are | Result |
|---|---|
| Fenced, empty, started with `--recover` or removed, so that no majority holds its epoch | It retains its history, and is rebuilt. |
| Down | It waits, and `bursa status` lists it. The recovered shard serves. `--recover` on its node rebuilds it. |
| A majority with their disks | Both histories stop as `diverged`, since each may have confirmed transfers. |

Two recoveries that know nothing of each other stop in the same way. Start all nodes, and run `recover-shard --node` with a node of the history to keep. The others are retained.

### Drills

Rehearse on a cluster that `bursa restore` has written, which has its own keys. A copy of a node directory has the live keys.
Peers accept a process only if its node's address leads to it, so such a clone is refused elsewhere. A recovered clone at its original's
address serves its own clients until contact, and then stops its shards: recover them with `--node` and a live node, and check the map.
Reboot a drill's machine before it gets a live address. A process that keeps running delivers the drill's receipts, which are credited, and then stop their source shard.

### What survives

Both ends of a pair keep every receipt, so the shard gets back each cross-shard transfer that the other end holds.
A closed shard credits them without a quota. Its open peers credit what was in flight within theirs.

| Lost on the shard | After the recovery |
|---|---|
| A credit | Credited again |
| A debit that its destination has credited | Debited again, with its id, so a resend is `replayed`. Its fee stays with the payer. |
| The funds for such a debit | The recovery account pays the difference, which the payer owes as a debt. A complete resend repays it. |
| A mint whose money was burned since | The burn is credited again, so the audit's `supply` can be negative. |
| The end of a hold | A restored capture ends it, if necessary after a `hold_voided` event, and one that is due expires. Otherwise it is open again. |
| An account that another shard knows of, that is the first payer of a restored transaction, or whose creation may be uncommitted | It exists without its external id. The report lists it. |
| Any other account | Gone. Its id is never issued again. |
| A transfer within the shard, an uncredited debit, or one that both ends lost | Gone, with its id, so a resend pays it |
| Entries of the chosen log that may be uncommitted | Retained, and not paid. A follower keeps those of its current term. |
| Rejections, cancels, freezes, closures | Gone. Repeat them, with the new `freeze_version`. Other shards still reject a closed account. |
| A payroll batch | It is cancelled if it was scheduled or paying. Its pending rows are refused until you release payroll. |

### Retained histories

A replica is rebuilt or removed only if the shard's history holds its last events, or after its node has kept its state in `state/retained-*`.
The shard logs that first, so `remove-node` refuses such a node even while it is down, unless given `--accept-data-loss`.

```sh
bursa cluster retained list
bursa cluster retained show 1-5d1c09ab
bursa cluster retained delete 1-5d1c09ab --accept-data-loss
```

`show` lists each transfer that the retained history paid after the two parted, as `paid` if the ledger has it too, and otherwise as `missing`.
The last few may never have been confirmed. Segments are kept as hard links.

### What changes

- **Account ids jump** to a number of up to 15 digits, which is taken from the clock.
- **Cursors past the rewind are refused** with 400.
- **`term` jumps**, and so does the map's version after a recovery of shard 0.
- **If the shard ran on before it learned of the rewind,** a restored debit may have another `sequence` than its credit, and an id may have a rejection or a second
  payment beside it. A resend of either payment is `replayed`, and a cancel or a lookup reports the earlier one.
