# Reconciling a rewound shard

## Problem

At ccec84b a resume made the destination adopt the source's position, and booked the difference as
`recovery_adjustment`. Five faults followed from that one decision, each reproduced on real nodes or
in the ledger's tests:

- A rewound destination lost credits that the source's history still had, and the source kept
  answering `credited`.
- A rewound source refunded debits that had been credited, and a resend paid them again.
- After a rewind that nobody announced, 20 transfers were reported `credited` and 15 were paid.
- A second recovery credited a receipt twice, because the mark of the first was still set.
- A recovered shard gave a lost account's id to the next customer, who then got its money.

Two recoveries could also share a generation of terms and leave two leaders, and a peer never
learned a term that a restore had lowered. The simulator saw none of it: its checker was switched
off for every loss of a majority.

## Design

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is agreed on? | The *set* of a pair's receipts. A sequence is the size of an end's set. | The destination's order: the source would renumber debits that it has reported. The source's order: the destination needs a stored set of receipts that it has already paid. |
| How is the common point found? | Both ends walk back. The running checksum is invertible, so earlier points need no storage. | An order-independent sum: format 1 has none, and computing it reads the whole history. A checksum per block: more state for every transfer, for a rare event. |
| Who repairs? | Each end only itself, from a comparison that it can repeat at any time | A coordinator with stored progress: every step then needs its own rule for a second rewind. |
| How are resends matched? | By content, among the receipts after the common point | An id lookup per receipt: it reads the id index, and cannot express an id that was used twice. |
| Who was rewound? | The end that lacks something other than receipts in flight | The end that sees the contradiction: both do, and a wrong guess stops a healthy shard. |
| When may the shard serve? | When every pair has resumed | Per payer or per pair: a lost debit to any peer changes any balance and any id. |
| The recovery account | The audit's `recovery_adjustment`, with a `Shortfall` record per debit | An account with a negative balance: P3 would need an exception. |

After a divergence the two ends hold the same set in different orders, so the destination adopts the
source's checksum. The `PairResumed` record keeps the one that it replaces, and a later walk passes
through it. No entry, receipt or delivery grew; a delivery lost a byte.

### Account ids and epochs

A recovery cannot know which ids the lost state issued, and two restores from one copy know nothing
of each other.

| Option | Why not |
|---|---|
| Continue after the highest id that a peer knows | A peer learns of an account only with the next feedback. The planted bug `AccountIdReissued` is this option. |
| Skip a fixed distance | Two restores from one copy skip to the same id. |
| Reserve ids ahead in the log | The reservation is rewound with everything else. |
| A random range | Ids must stay below 2^53 for JSON, and the order of two recoveries is lost. |

So both come from the clock: 1,024 ids per millisecond since 2025, which stays within the 15 digits
of a spreadsheet until 2055, and one epoch per 32 ms. If the clock is not ahead of what the shard
knows, a random step replaces it. Sources must reject ids in the skipped ranges, so a resume hands
them the gaps; between recoveries the one counter in the feedback still suffices.

Cursors need no epoch. Each carries a checksum of the event before it (cursors.md), which also
catches a rollback that nobody has noticed yet.

A lower term is handled in the router and not by the epoch, since a block-level rollback starts none:
after a timeout, the hint's term counts as zero.

## The simulator

While shards may lose entries there is no single history, so a second checker judges each replica by
itself and against everything that any replica has applied. Afterwards the surviving histories become
the model, and every promise is checked again. Three planted bugs bring the old behavior back, and
random seeds find each: serving without reconciling, resuming without a comparison, and reissuing an id.

## Bugs and wrong guesses

| Found by | What | Fix |
|---|---|---|
| 5 of 7,400 seeds | A cut-off leader had an uncommitted entry that created an account. The majority gave the same id to another customer. Recovery from the old leader takes its whole log as committed, and so reissued the id. Skipping ahead does not help. | Accounts of the last entry lose their external ids, unless it is known to be committed. With one entry in flight, no earlier entry is in doubt. |
| Design review | A shard that opened before its pairs resumed answered `saved` for a restored debit that had been `credited` | The `Resuming` phase |
| Design review | An audit across a halted, diverged pair counts the wrong receipts as in flight | No capture while a pair is halted |
| 3 seeds, in sweeps of tens of thousands | A rolled-back shard rejected a paid id, and recovery restored the debit. "The first record wins" then answered `rejected` for money that had moved, or `credited` while the older segment was archived. | A debit outranks a rejection in every lookup, and a rejection is final only if no candidate segment was unreadable |
| Scripted test | A restored shard opened while its one replica was the only copy. The first fix kept the leader from serving at all, which also stalled the learners that it waited for. | It leads, but its recovery starts only once there is a second voter |
| Review, then a scripted test | That wait was a flag in memory, so a restart of the one replica opened the shard | The ledger's snapshot says whether the recovery was automatic |
| 2 of 600 seeds | The checker took a follower's late view of a recovery for the recovery itself | It counts only the sole voter's |
| 1 of 600 seeds | Restoring all nodes forgot a node that had been added since. It kept an old epoch alive, alone. | The runbook stops the nodes that `status` no longer lists |

## Replays beyond the quota

The promise check once found 129 credits in a block with a quota of 128, on a shard that was not recovered. A receipt was in flight to it when its source was,
and its replay took no quota, although the shard was open and flooded. The simulator and the ledger's tests checked no quota during a recovery.

| Option | Verdict |
|---|---|
| Exempt replays in the check | An open shard promises its quota, and could replay 32,768 receipts in one entry |
| Replays first | They hold no window, so they could push other receipts past the delay bound |
| Replays get what is left | A flood leaves nothing, and the recovered source stays closed |
| **The same, and no grants while one waits** | Chosen. The backlog drains within the bound, and a flood loses about a round trip of grants |

## Measurements

One of 8 shards was recovered from a replica that had missed 20 s at 200,000 transfers/s. It replayed
438,176 credits and restored 437,594 debits, and `recover-shard` returned with the shard open after
1.7 s. That is one run in the dev profile, with 24 nodes on one 32-core machine at a load average of
39 to 50, and so indicative only.

## Not done

The model check has no rewinds. Random tests of the ledger and the simulator cover them.

A restore of a majority recovers from one replica and rebuilds the other two, although their files
are nearly equal. One path for every recovery was worth more than the saved transfer.
