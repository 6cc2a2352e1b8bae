# `credited` after two commits

## Problem

A cross-shard transfer was reported as `credited` after three commits: the debit, the credit, and the source's commit of the acknowledgement. The credit is
a fact after the second. The third only made the report repeatable, so that no replica would say `saved` afterwards.

## What cannot be had

Suppose that the source's leader reports the credit and dies, and that the destination then goes down. No reachable replica can tell this from a run in which
the credit never happened. It can say neither `saved` nor `credited`. So two commits cost availability in that double fault, and the design can only make the case small.

## Options

| Option | Verdict |
|---|---|
| A new leader hears from the destination once, and then says `saved` again | Wrong. A deposed leader that still gets feedback can report a credit after that probe |
| A fresh probe for each status | Exact, but every receipt in the outbox is unknown after any handover, for as long as the destination is down |
| Send the leader's acknowledgements with each read index | Up to 63 counters per shard and round, and it does nothing for a new leader |
| **Report early only while the pair's outbox is all of the open block** | Built |

The seal of a block acknowledges whatever its leader has reported. So any replica can tell from the applied state which receipts might have been reported: those
of a pair whose oldest receipt is of the open block. A new leader takes these as uncertain. If they are still unacknowledged at its first seal, it logs
`PairUpdate::UncertainCredits`, because its own successor could not see that any more. Nothing is logged without a change of leader.

| Who is asked about an unacknowledged receipt | Answer |
|---|---|
| The leader that reported it | `credited` |
| A follower, if it might have been reported | `NotLeader`. Status reads come long after the credit, so this is rare |
| A new leader, if it is uncertain | It waits for the acknowledgement, which normally takes one round trip. At the timeout a lookup or a cancel gets 503, and a resend `unknown` |
| Anyone, otherwise | `saved`, also while the destination is down |

A lookup fails instead of returning a status of `unknown`, because `resend` and `trace` take that status for a split with lost legs. One uncertain id therefore fails
a bulk lookup.

A congested pair has older receipts, so it takes three commits as before, and its resends are never uncertain for long. The same holds for any pair
during the commit of a seal. A request that awaits more than 16 credits gets them with the next entry, or a large batch would get a response per destination.

## Results

`bursa simulate workloads/normal.toml --scale 0.002 --history FILE`, 6,394 cross-shard transfers:

| Build | Cross-shard p50 | p99 of all transfers |
|---|---|---|
| Three commits | 7.8 ms | 10.6 ms |
| Two commits | 5.4 ms | 7.7 ms |

It was not timed on real nodes. Three injected bugs each make the checker report a regressed `credited`: a follower that ignores the rule, a new leader that does, and a
seal that logs nothing.

## Not done

Feedback still causes an entry, although no answer waits for it any more. Leaving the acknowledgement to the next entry or the seal would save syncs on quiet
shards. Followers would then redirect status reads for up to a block.
