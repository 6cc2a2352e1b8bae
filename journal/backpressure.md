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

## Details as of `6731f75a`

### What a sender sees

| Destination | Outcome |
|---|---|
| Demand below Q | Saved at once and free. A sudden burst waits one round trip for a larger window. |
| Congested, and the source is within its fair share | The same. |
| Congested, the source is above it, and the transfer is not part of the flood | Saved free: at once if the source has window, and otherwise with its next grant. |
| Congested, the source is above it, and the transfer is part of the flood | The transfer enters an auction at each of the next two block seals. It is saved, or refused with `fee_too_low` or `congested` and the `current_fee`. |
| Electing a leader | Saved while the source has window. Beyond that it waits up to 3 s, or `round_trip_limit_blocks` + 4 blocks if that is longer. |
| Silent for longer, or the pair is halted | `destination_unavailable`, whatever window is left. Silence counts from the first message of the source's current leader that gets no answer, so the first transfers to a dead shard are saved. |

`max_fee` is a bid. Winners pay the highest losing bid on their own shard, or the destination's
`base_fee` if that is more. No fee exceeds `max_fee` or the cluster's `fee_ceiling`, and bids above
the ceiling count as equal. Equal bids take turns by payer, so a payroll does not push out the other
accounts of its shard. Without congestion, a transfer that has used three quarters of its wait goes first. A payer who can cover the amount but not the fee gets `fee_too_low`, which is
not final. Fees go to the source shard's fee account. `GET /v1/quote` returns the current fee for the
payer's shard, also for a transfer that would be exempt. A split pays that for each leg, in order, until its total reaches `fee_ceiling`.
Its bid per leg is that fee plus an equal share, among its cross-shard legs, of the rest of its `max_fee`. It gets no window that a
transfer with a higher, funded bid needs, and splits with equal bids take turns by payer.

All winners of one auction pay the same fee, and only a bid that could have been paid sets it:

| Attempt | In the auction |
|---|---|
| Cancelled, or otherwise settled while it waited | Gets its result, and has no bid |
| A resend, a second payroll row to one payee, or a refund beyond what earlier bids leave of its original | Has no bid. Of two attempts with one id, the higher `max_fee` bids |
| A payer's nth bid | Is lowered to the fee that the payer could pay on all n transfers, besides their amounts. A capture can always bid the rest of its hold |
| A bid that its payer cannot cover besides the amounts and the full bids of its higher ones | Can win, but sets no price. While it is above the price, it enters further auctions for up to 3 s, or R + 4 blocks |

### Mechanism

**Window.** The destination commits a cumulative `send_limit` for each source, and the source returns
what it does not need with a cumulative `released`. A transfer is saved only while
`next_send + released < send_limit`. With R for `round_trip_limit_blocks` (default 2), the window
that is granted and not yet credited never exceeds the budget of (2R + 4) Q:

| Part | Size | Purpose |
|---|---|---|
| Base windows | 2 Q, divided evenly and rounded down | Lets a source send without asking. No other source can take it. |
| Shared window | The rest | Granted on request. A source holds at most three times what is still free, so one that dies leaves room for the others. |

**Grants.** A source asks for its waiting transfers plus its recent rate times its measured round
trip. Each block, the destination divides about Q of new window max-min fairly over these requests.
Because grants leave at the rate of the quota, receipts come back at that rate, however long the
round trip is. A correction of (Q/2 - backlog) / (R + 1) keeps half a block of receipts queued to
absorb jitter.

**Congestion.** Sources report how many funded transfers they were offered, saved or not, without the resends
of waiting ones. They report with each log entry, whether they are charged or not. The destination is congested once these exceed its quota by more than Q + 16 in total.
The excess is capped, so congestion ends one block after a flood stops.

A split with a congested destination counts at only one until it is saved: the one with the least window per leg, or, if its bid is
too low, the one with the least among those that charge a fee. So refused splits do not congest their other destinations.

**Failovers** cost no fee while demand stays below Q, or a source within its share:

| Event | Rule |
|---|---|
| A source has a new leader, or its leader missed a seal | Clients send what they held back. For the next 3.5 s, or R + 5 blocks, the source reports its offers as spread over the outage, which for a new leader counts as at least 3 s. A flood of under 7 Q from that source is therefore free for that time, at the default settings |
| A destination has a new leader | It takes each source's first report as a baseline, and charges nobody until its first seal has measured the shares |
| A destination does not answer | Its sources report no offers until it does, since the reports would arrive together |
| Refunds, or payments to new accounts, have waited for the destination's answer | They count as offers once it comes. A source reports no more of them for a block than arrived within one block |

A burst that clients cause for other reasons, such as the loss of their gateway, is demand like any other.

**Fair share.** While demand exceeds the quota, the destination divides Q max-min fairly over the
rates that its sources report. A source is above its share if that division gives it less than it
asks for. With Q = 1,500, one source that offers 9,000 per block and 30 that offer 16 each, the share
is 1,020, and only the first is above it. Shares are per source shard, since a destination grants its window to shards.
The source divides it between the flood and its other transfers.

A flooding source gets its share on average, and not in every block. It is granted what the other sources'
requests leave, and network jitter changes those from block to block. In a block with less window than high bids,
one of those loses and sets the fee. With Q = 200 and a light source that offers 70, the flooder's window varied between
81 and 224 on real nodes, around a share of 130. Of 100 equal high bids per block, 11% paid their whole `max_fee`, and 23% with 60 ms added to the round trip.
The light source paid nothing, and the quota stayed fully used.

**Base fee.** While congested, the destination charges the sources above their share one minor unit
per block of work that is queued at it or waiting at the sources. The fee changes only when that
figure doubles or halves, which keeps quotes valid. It is also limited so that a full block of losing
bids could still pay it, which keeps it from idling the quota.

**Backlog.** A receipt that its block's quota covers is credited by the log entry that carries it.
Any other is written to the destination's log when it arrives, and a later entry credits it by
reference. Either way it is written once. The backlog, with the block in which each receipt arrived,
is replicated state, so it needs neither the leader that received it nor its source.

**Credit order.** Sources take turns. Receipts that arrived 2 or more blocks ago go first, oldest
block first.

### The delay bound

A receipt is credited within **2R + 7 blocks** of its save: 11 by default, for any number of shards
and any quota. Blocks are the destination's, and the one that is open at the save counts as the first.
`GET /v1/shards/{index}` publishes the bound as `delay_bound_blocks`.

1. One block is for the way to the destination.
2. A block is sealed only once every receipt that has arrived is credited or in the backlog. All of
   those hold window, so there are at most (2R + 4) Q.
3. Two blocks after its arrival a receipt is overdue. From then on, no receipt that arrived in a later
   block is served before it.
4. A block is not sealed until it has credited Q receipts or has none left. So 2R + 4 more blocks
   clear them all.

| Fault after the save | Why the bound holds |
|---|---|
| The destination elects a leader, any number of times | The backlog keeps its order and ages. Sources send the rest again as soon as they hear of the new leader, which keeps a block with unused quota open until every source has reported, for at most R blocks. |
| The source loses its leader or its majority | Its followers hear of a commit together with the receipts, and persist it within 0.2 s. A replica that has had no working leader for 0.3 s delivers the receipts itself. The destination tells it how far they have arrived. Every 0.5 s it resumes there with 65,536 receipts per pair, and doubles that with each round trip. Both times are at least 25 µs for each pair that the replica's node must deliver in this way. |
| The source's leader has contact, but cannot commit | Once it has applied nothing for a block and 0.3 s, it delivers in the same way. It waits for its commit instead while a slow link has delivered to a fit follower in the last 2 s. |
| A relay or a link is blocked | After 0.9 s without an answer, or 1.5 s with relays, the source probes several paths at once and takes the best one that answers. |

Only a backlog that fills the whole window budget needs the last 2R + 6 blocks, and the grants hold it
near Q/2. A receipt that a fault holds back has the rest as slack. If the network holds it back for
longer, it is credited within 2R + 6 blocks of its arrival. Promises states the limit.

### Measurements

All on one 32-core AMD EPYC virtual machine that was shared with other work. Delays are in blocks and
as the client sees them, so they include the acknowledgement's way back. Real runs use 6 node
processes. The two tables were recorded in commit `49d66b3`, and the runs of one flooding source and of elections in `c3cf761`.

```sh
python3 workloads/congestion/measure.py bench workloads/congestion/three-floods.toml --scale 32
cargo test -p bursa-simulator --test simulator backpressure:: -- --nocapture   # the targets, as seeded tests
```

### Floods on real nodes

`three-floods` aims 64 shards at one with Q = 64 and 100 ms blocks. Each row is the worst of three
floods: spread bids, identical bids, and senders who pay any price.

| Workload | Quota used | Save to credit, p99 / max | Submit to credit, p99 | Jain's index |
|---|---|---|---|---|
| Target | 0.97 | 3 / 11 | 5 | 0.98 |
| `three-floods`, 2 Q | 1.000 | 1.6 / 2.4 | 3.1 | 1.000 |
| `three-floods`, 10 Q | 1.000 | 2.0 / 2.9 | 4.0 | 1.000 |
| `three-floods`, 64 Q | 0.999 | 1.2 / 2.2 | 2.6 | 1.000 |
| `small-quota`: Q = 16, 64 shards | 0.996 | 2.4 / 3.2 | 4.0 | 1.000 |
| `wide-flood`: Q = 100, 256 shards | 0.994 | 2.1 / 3.0 | 3.8 | 0.998 |
| `mutual-flood`: 4 shards flood each other | 0.999 | 1.9 / 2.8 | 3.1 | 1.000 |
| `flood-failover`: the leader is killed | 0.996 | 2.1 / 3.1 | 3.2 | 1.000 |
| `payday-half-quota` | 1.00 | 1.1 / 2.0 | 10.3, with 3 retries | 0.985 |
| `three-floods`, 10 Q, `--seal-only` | 0.988 | 4.0 / 4.3 | 5.2 | 1.000 |

With `--seal-only`, the credit and its acknowledgement each wait for a seal, and the delay targets
are missed as the client sees them. From the debit's timestamp to the credit's, p99 is 2 blocks of the
destination and the maximum is 3. In the floods with a `bystander` stream aimed at other shards, it was never refused or
charged. `under-quota` (0.78 Q, also from a single source) had no refusal. In `light-senders`, all
light payers and light sources were accepted, against 8% of the heavy payers' transfers.

### One flooding source, and elections

In the simulator, `one-flooder.toml` has one source offer 6 Q at any price while all 32 shards offer
Q/3 together with bids of 0 to 20. All of those from the other shards are credited free, and 97% to 98% of those from the
flooder's own. The quota is fully used, and the flooder pays 9,787 on average.

On 5 real nodes with Q = 64, a flooded shard whose leader is killed three times a second credited
every receipt within 4 blocks of its save (`cargo test -p bursa --test cli arrival::`).

### Slow feedback, in the simulator

| Added round trip, blocks | 4 | 8 | 16 | 32 |
|---|---|---|---|---|
| R set to match: quota used after the first grants return | 0.989 | 0.995 | 0.996 | |
| R set to match: lowest over 10 blocks | 0.90 | 0.96 | 0.97 | |
| R = 2: quota used | 0.998 | 0.90 | 0.48 | 0.23 |
| R = 2: longest delay from arrival | 3 | 3 | 3 | 3 |

### Other policies

`bursa simulate --policy NAME` runs the rules of other ledgers on the same code. Each implements the
ledger's `CongestionPolicy` trait in the simulator crate, and a node runs only the
default. `python3 workloads/congestion/measure.py compare` produces the figures and plots below from
`policy-comparison.toml`: two floods of 4 Q for 50 blocks each, shaded in the plots. Paired values are
for spread bids, then for senders who pay any price.

| Policy | Rule | Save to credit, p99 | Max | Jain's index | Mean fee | p99 with 8 blocks of lag |
|---|---|---|---|---|---|---|
| `window-and-price` | This page | 1.3 / 1.4 | 2.1 | 1.000 | 646 / 9,362 | 8.6 |
| `window-only` | The same without bids | 1.3 / 1.4 | 2.1 | 1.000 | 0 | 8.6 |
| `nep-539` | NEAR: refuse at a backlog of 5 Q | 6.0 / 6.0 | 6.9 | 0.967 | 0 | 37 |
| `nep-539-latest` | NEAR: refuse at 320 Q | 145 / 242 | 243 | 1.000 | 0 | 249 |
| `eip-4844` | Price exponential in the backlog | 56 / 151 | 153 | 0.997 | 269 / 5,569 | 154 |
| `eip-1559` | Price moves by 1/8 per block | 120 / 216 | 217 | 0.999 | 97 / 138 | 239 |
| `polkadot` | Price follows the source's outbox | 141 / 237 | 239 | 1.000 | 20 / 6,987 | 242 |
| `no-control` | Accept everything | 145 / 242 | 243 | 1.000 | 0 | 249 |

Without lag, every policy credits exactly Q in every block of the floods, so none swings. With 8
blocks of lag a window costs throughput at the start of a flood, while the first grants travel: 0.80
of the quota over these short floods, against 0.86 for `nep-539`.

The other systems count gas or bytes, which is mapped here to receipts: Q is the block target of the
EIP rules, 1 Pgas in NEP-539, and Polkadot's queue threshold. Their minimum price counts as no fee.
