# Changing the quota and the fee ceiling

## Problem

`LedgerConfig` seeds every replica's digest, so the quota and the fee ceiling could never change, and an edited `cluster.json` made replicas stop each other.
A destination cannot withdraw a grant, since its source may have saved transfers with it. At a quota of Q' < Q, the (2R + 4) Q receipts that may be outstanding
would take longer than the published 2R + 7 blocks.

## Design

The options that were not chosen were judged from their design, and not measured.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where is the setting? | In the cluster map. Each shard commits the map when the settings change, as it does for tokens, and follows only its committed map | An operation per shard: an interrupted command leaves shards apart for good. The node's cached map: a new leader with an old one would undo the change |
| When does it apply? | With a seal, so each block has one quota | At once: the block may have credited more already |
| How does the bound stay true? | Two quotas. New grants and fees follow the target at once. Credits keep the old quota until the old grants are gone | Publishing a longer bound meanwhile: a transfer that was saved under the old bound has been promised it |
| A resumed pair's window | None, until its destination grants it | The base window, as before: each end derives it from its own quota, and the source's may be the larger one |

The credit quota falls once both of these hold:

1. The grants fit the new budget.
2. No queued receipt has been overdue for a block.

**The first alone is not enough.** A receipt that has waited 2R + 3 overdue blocks may still have Q receipts ahead of it. Those fit a budget for Q' = Q / (2R + 4), but then take 2R + 4 further blocks.
Without the second condition, the random test below finds a receipt that exceeds the bound.

**Raising the quota can overdraw the shared window too.** Base windows are rounded down. From Q = 5 to 6 with 12 shards, the reservations grow from 0 to 11 while the budget grows
by 8. So whenever the shared window is overdrawn, the sum of all grants is checked against the budget directly.

## Costs

A source that is down keeps its grants, so a much lower quota waits for it. Meanwhile the others get at least their base windows. Idle sources hold 2 Q in total,
and return the surplus within two blocks of hearing from the destination.

## Checks

40 random runs of the ledger change the quota every three blocks, among floods, partitions and failovers, and check the budget after every tick. A quarter of the
simulator's seeds draw changes, and check each block against its own quota. On real nodes, a flood of 4 to 70 times the quota uses each of 64, 32, 128, 8 and 64 exactly, within the bound.
