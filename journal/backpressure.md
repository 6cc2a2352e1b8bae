# Backpressure

## Problem

64 shards can each send a full quota (Q) to one shard, and salaries pay any fee. The delay must stay
bounded, the quota used and shared fairly, also when feedback is many blocks old. Under the default
quota, a failover must cost neither a fee nor a refusal.

## Policies, measured

Simulator, `policy-comparison.toml` (floods of 4 Q, Q = 64). Save to credit in blocks, p99 of the
flood that pays any price. docs/backpressure.md has the full table.

| Policy | No lag | Lag 8 | Quota used in the first flood at lag 8 |
|---|---|---|---|
| Window and price (chosen) | 1.4 | 8.6 | 0.80 |
| Window only | 1.4 | 8.5 | 0.80 |
| NEP-539 | 6.0 | 36.8 | 0.87 |
| EIP-4844 | 151 | 154 | 0.92 |
| EIP-1559 | 216 | 239 | 0.92 |
| Polkadot | 237 | 242 | 0.92 |
| NEP-539 latest, and no control | 242 | 249 | 0.92 |

The aim was under half the delay of the best policy without a window, at equal utilization. Without
lag that holds, at 0.23 times. With lag the delay holds too, but the window idles the quota while the
first grants travel, which shows in a flood of only 50 blocks. The price adds nothing to the delay; it
decides who wins (winning bids average 2.0 to 2.3 times the losing ones).

## Choices inside the window policy

The alternatives in this section were rejected by reasoning and not built.

- **Grant a rate, not a window size.** The first plan set each window to share x measured round trip.
  An overestimate then becomes standing backlog and an underestimate idles the quota. Granting about
  Q per block needs no estimate, and a weak backlog feedback corrects the drift. It met every target
  on the first run. The round trip is still measured, but only to size a source's request.
- **Detect congestion from offered demand, not from the backlog.** The controller holds the backlog
  near Q/2 in any flood, so the backlog says nothing. It is high after a failover, when no fee is due.
- **Cap the base fee by the bids.** With identical bids of 5 and a 64 Q flood, the uncapped fee is 81,
  which would refuse everyone and then fall to zero. Capped, it stays at 5 and the quota is fully used.
- **A payer who cannot afford the fee is refused, not rejected.** The fee may be gone in a block, and
  a rejection is final.
- **No index of waiting ids.** Each attempt is checked against the history again when it leaves the
  queue. That costs waiting attempts a second lookup, and makes duplicates and cancels need no code.

## Changes, measured

| Change | Before | After |
|---|---|---|
| Among equal bids in an overloaded auction, newest block first. Submit to credit p99, simulator, 10 Q | 2.5 blocks | 2.1 |
| The same with one entry per block | 4.8 | 3.9 |
| The same with one entry per block, real nodes | 6.1 | 5.0 |
| Refill a window only when an eighth of the base is used. Entry bytes per record, 20 transfers per entry | 27.4 | 24.7, no change in time |

Ordering all attempts newest first was not done: a light payer with two attempts would lose the older.

## Mistakes in the measurements

- **The simulated lag missed a sixth of the pairs.** With R = 2 and 16 blocks of lag, the quota was 81%
  used, although a budget of 8 Q allows at most 50%. Shards led by the same node exchanged messages
  through a loopback that was not delayed. With that fixed the figure is 48%, and the lowest 10-block
  window with R matched fell from 0.97 to 0.90.
- **`small-quota` had one refusal or fee at half load.** Its flood began in the block in which the half
  load ended, and a transfer that waits for its grant can end up in the auction. The workload now has
  a gap of 5 blocks; the limit of zero stands.
- **Rounds of 20 ms**, used to speed up the tests, put one-entry-per-block at 5.02 blocks against a
  limit of 5 (4.85 with the default rounds). That test keeps the default, and the margin prompted the
  first change above.
- **The first comparison understated the other policies' delays** at about 300 blocks, because clients
  stopped waiting. The floods are now short enough to drain.
- **`mutual-flood` on real nodes** first gave 0.925 and a p99 of 7.1 blocks, while compilers ran on the
  machine. With scheduling priority it gave 0.999 and 1.9. `flood-failover` went from 0.983 and 3.1
  to 0.996 and 2.1, and `three-floods` at 64 Q from 0.993 and 2.6 to 0.999 and 1.2.

## Held-out workloads

First run after the constants were fixed, in the simulator:

| Workload | Quota used | Save to credit p99 | Jain's index |
|---|---|---|---|
| `mutual-flood` | 1.000 | 0.8 | 1.000 |
| `wide-flood` | 1.000 | 0.6 | 0.998 |
| `flood-failover` | 0.996 | 1.2 | 1.000 |
| `ramp` (starts at 0.2 Q, skewed sources) | 0.926 | 0.8 | 0.987 |

## Misses

- One entry per block on real nodes: save to credit 4.0 and submit to credit 5.0 to 5.2 as the client
  sees them, against 3 and 5.
- CPU overload, three nodes on one core. Offered 1.2 million/s they credited 1.18 and 0.57 million/s in
  two runs; offered 6 million, 0.59 and 0.23; offered 2 million, 0.36. The target was 90% of the peak
  at 10 times the load. At 6 million, 22% of the samples were decoding transfers, most of which were
  then refused, and 48% were the kernel zeroing pages. overload.md has the fix.
  On a later build, alternating: 0.21 and 0.75 million/s at 1.2 million, 0.12 and 0.09 at 10 million.
- A flood of status reads (1,960/s) next to 200,000 transfers/s on that core left goodput unchanged
  and moved p99 from 1.24 to 1.36 s, in one run each.
