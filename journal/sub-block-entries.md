# Several log entries per block

## Problem

With one entry per 500 ms block, a cross-shard transfer waits for three seals: debit, credit and
acknowledgement. A block must remain the unit of quota, fee and height.

## Options, measured

Both are in the code; `--seal-only` selects the second. The first 16 blocks of `normal.toml` (150,000
transfers/s, 64 shards), 6 node processes on a shared 32-core machine, three runs each, alternating.
Latency is from submit to cross-shard credit.

| | Early entries (default) | One entry per block |
|---|---|---|
| p50, ms | 21.0, 20.9, 20.2 | 1,278, 1,278, 872 |
| p99, ms | 41, 44, 28 | 1,524, 1,524, 1,507 |
| Credited per CPU-second | 27,700, 27,600, 25,800 | 179,600, 168,600, 156,700 |
| Packets per node and second (simulator, a fifth of the load) | 5,409 | 149 |
| Flood of 10 Q, submit to credit p99, blocks | 3.0 to 4.0 | 5.0 to 5.2 |

Early entries cut p99 more than 30-fold and cost 6 times the CPU at this load, where an entry holds few
transfers and the cost is per entry and per pair. They are the default because that CPU is idle at
such a load, the entry interval grows with the load, and one entry per block misses the delay targets
in a flood. p50 is just above the target of 20 ms.

## Keeping the promises

| Risk | Rule |
|---|---|
| An early transfer takes window from a higher bid | A pair whose destination is congested admits only at the seal |
| An early credit takes quota from an overdue receipt | None needed. Whatever is overdue in a block had arrived before it began, and goes first in each entry. |
| An early request takes the grants of the others | The seal divides the block's allowance fairly, and early entries get only what it left |
| The cap on an entry's size leaves quota unused, which would break the bound | The seal waits until the quota is used or the backlog is empty |

The first plan had early entries spend the quota pro rata. The second row makes that unnecessary, and
pro rata would delay a burst that fits in the quota by up to a block.
