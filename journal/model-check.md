# Model checking the receipt protocol

## Problem

The simulator samples schedules. A bug that needs one exact order of a failover, a stale message and a
seal can hide from it. A separate specification would check a copy of the protocol, so the search runs
the real `Ledger` and `Leader`. The price is that real state has counters and history that rarely merge.

## Making the search finite and small

State counts are for two shards and one transfer, with one seal and one leader change.

| Version | States |
|---|---|
| Every interleaving of receive, build and commit | 519,926 |
| A shard acts alone from an input to its next commit; inputs during an entry in flight need a budget; inputs without effect are skipped; idle pairs lose their messages (not counted separately) | 7,395 |

That was not enough. Three transfers with two leader changes did not finish in 15 s, because serial
numbers make the graph nearly a tree: it has about 1.3 transitions per state. Keeping only the newest
messages of a link gives 69,453 states with one message, and 4,985,600 with two.

Three choices were made up front, so I have no figures without them:

- The ledger's digest is left out of a state's identity. It hashes every past entry, so no paths would merge.
- Loss is not an action. The progress check starts by losing every message, which covers each subset and
  makes its verdict depend on the shards alone, so it can be cached.
- Transitions are cached per shard state. That pays for fingerprinting the `Debug` text, which cannot
  miss a field that someone adds later.

From genesis, no search that finished reached a release, which takes many blocks. Starting after a flood
with all feedback lost reaches a release, and the full budget, in a few thousand states.

## Does it find bugs?

It found none in the ledger. The five planted bugs are all found, but they need no unusual schedule. So I also
changed the protocol code in nine ways:

| Change | Result |
|---|---|
| No retransmission on a gap | No progress |
| No probe after a timeout | No progress |
| Acknowledge on arrival, not on credit | Halted pair |
| Stale feedback counts as a rewind | Halted pair |
| Message serials ignore the leader's nonce | Missed at first. It only delays a retransmission, and with so few receipts the overall bound had slack. The handover now has its own bound, and reports no progress |
| Feedback overwrites the window instead of merging | Missed at first. It needs a release, a duplicate and a batch above the new window. That scenario now reports an invariant violation |
| A new leader does not resend its outbox | Not reported, and harmless by my reading: the destination reports the gap |
| One unit too much headroom per source | Not reported. By my reading, a second limit in `grant_windows` holds the budget |
| A new leader forgets what its sources hold | **Missed.** By my reading, it needs one source to stay silent for several blocks after the failover, which is beyond the bounds |

A scenario with two waiting sources and a leader change has 2,082,693 states and passed. It took too
long for the regular tests and was replaced by one with a single active source.
