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

## The largest search has outgrown CI

Two leader changes during a grant, with reordering, once had 4,985,600 states and needed 3.4 GB. Nothing ran it for many commits.
When it was added to CI, it was stopped unfinished after 37 CPU-minutes at 24 GB, with no violation so far. Which change enlarged it
is not known. CI then searched only its first 5 million transitions.

## Probes at genesis

Since a shard's first leader probes its peers too, the scenarios without a flood have 12 to 130 times as many states. That commit was
identified by reading, not by bisection. Two leader changes during a receipt, with reordering, had 700,003 states and now passed 17 GB unfinished.
For a while it was searched only in part.

These attempts to make it exhaustive again are for that scenario, unless stated:

| Change | States | Verdict |
|---|---|---|
| Start after the first leaders have confirmed each other | 5,023,383, in 3.5 GB | Kept, but not enough. In 0.2.0 a later leader of an empty shard sent no probes either. |
| Instead, lose every probe of a leader with no block and no record | 2,980,248 | |
| The same, for a leader with no block and no debit, as in 0.2.0 | 2,278,586 | A leader that awaits confirmation still resends |
| Let an imaginary earlier leader of the peer confirm those probes | 1,734,425 | Rejected, like the two above: they hide what the product does |
| Identify states by the order of their serials (one leader change, from genesis) | 892,287, from 3,639,691 | Kept. Both ends only compare serials, so it removes no behavior. It divides the other searches by 2 to 9. |
| That, with the confirmed start | 1,202,772 | Chosen. The grant has 5,371,662 states, in 7 GB. |

The serials are found in the `Debug` text, so a new one would be missed silently. A test therefore searches one scenario with and without
the reduction, and requires the same states apart from their serials. What no search covers is the first probes together with both two
leader changes and reordering. Each pair of those three is covered.

## Details as of `6731f75a`

### The model

There are two or three shards, with a quota of 1 receipt per block and a window budget of 6. Each Raft
group is reduced to its guarantee: an entry commits, or is lost with its leader.

| Action | Bound |
|---|---|
| Submit a batch, build an entry, commit it | None |
| Lose or reorder a message | None, but only the newest 1 or 2 messages on a link wait for delivery |
| Seal a block, on one shard's own clock | Seals |
| Change either end's leader, with an entry in flight committed or lost | Leader changes |
| Duplicate a message, resend a batch, or send receipts from a replica without a leader | Faults |
| Receive a message or batch while an entry is in flight | Overlaps |

Each bound counts over all shards. Some scenarios start after a flood in which all feedback was lost, so
that the destination has granted window that no source has used.

### Properties

Every state must satisfy these:

- A pair's credits are exactly its first `next_expected` debits, in order, and no id is settled twice.
- Balances, fees and receipts in flight sum to the supply.
- No receipt is acknowledged, and no client is told `saved` or `credited`, before that is committed.
- No source exceeds its granted window, and no destination exceeds its budget.
- A backlog holds only saved receipts and loses none. It drains within the bound even if no message arrives
  again and every block has a new leader.
- No pair is halted, and `Ledger::apply` accepts every entry.
- If every message in the network is lost and no further fault occurs, each saved receipt arrives within 2
  blocks and each open transfer finishes within the published bound after that. Each pair then settles a
  new transfer, so no window is stuck.

Each scenario also names situations that it must reach, such as a release or a fully granted budget.

### Scenarios

| Shards | Batch lengths | Flood blocks | Seals | Leader changes | Other | Messages per link | States |
|---|---|---|---|---|---|---|---|
| 2 | 1 | | 1 | 2 | | 1 | 97,672 |
| 2 | 1 | | 1 | 1 | | 2 | 892,287 |
| 2 | 1 | | 1 | 2 | Confirmed start | 2 | 1,202,772 |
| 2 | 3 | | 1 | 2 | | 1 | 192,660 |
| 2 | 3 | | 1 | 0 | 1 fault | 2 | 489,646 |
| 2 | 1 | | 0 | 1 | 1 fault | 2 | 616,722 |
| 2 | 1 and 2 | | 1 | 0 | 1 overlap | 2 | 1,545,179 |
| 2 | 1 each way | | 1 | 1 | | 1 | 601,927 |
| 2 | 1 | 8 | 1 | 1 | | 2 | 81,506 |
| 2 | 4 | 8 | 2 | 0 | 1 fault | 2 | 15,978 |
| 3 | 1 per source | 5 | 1 | 0 | | 1 | 23,740 |
| 3 | 1 per source | 8 | 2 | 0 | | 1 | 3,488 |
| 3 | 5 from one source | 8 | 0 | 1 | | 1 | 2,589 |
| 2, `--ignored` | 3 | | 1 | 2 | Confirmed start | 2 | 5,371,662 |
| 3, `--ignored` | 1 per source | 8 | 1 | 1 | | 1 | 287,350 |

Every search is exhaustive. Together they take 15 CPU-minutes, and the largest needs 7 GB. A confirmed start follows the first leaders'
probes of each other; later leaders probe within the search. States that differ only in the values of message serials, and not in
their order, count as one. A test checks on one scenario that this hides no state.

Another test injects five bugs and requires the search to report each: a receipt credited twice, a skipped
receipt, a counter that advances without its credit, an accepted duplicate id and an ignored window.

### Limits

The search is exhaustive only within these bounds, which span a few blocks. It does not reach congestion
fees, a delay near the published bound, or a source that stays dead while it holds a grant. It leaves out
Raft, disks, rewound shards and the audit. Messages about pairs without traffic are always lost. States are
compared by hash, so a collision could hide one, with a probability of about one in a million for the
largest search.
