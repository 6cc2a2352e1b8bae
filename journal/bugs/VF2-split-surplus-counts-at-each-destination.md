# VF2. A split's whole surplus counted as its bid at each destination

- **Found by:** a model tester of the fee fixes. A remainder of [VC3](VC3-zero-bid-splits-displace-higher-bids.md).
- **Showed as:** Splits with two legs and `max_fee` 110 displaced transfers that bid 100 at both destinations. The fee cycled, and 2,372 to 3,245 of 7,840 transfers paid their whole bid.
- **Cause:** `get_leg_bid` divided what `max_fee` leaves above the current fees only by the legs to the destination in question.
- **Failed attempt:** Dividing by the legs to congested destinations left up to 624 of 2,100 transfers charged or refused, and so did adding the destinations with waiting transfers. The likely reason is that a refused split is demand at [only one destination](VC1-refused-splits-congest-idle-shard.md), so the other is not always congested.
- **Fix:** The surplus is divided by all cross-shard legs, as in the order among splits.
- **Cost:** Legs to idle shards take a share too. To outbid the transfers to one congested shard, a wide split needs the margin on each cross-shard leg.
- **Risks:** The change only adds a reason to wait, so it can neither pay twice nor exceed a window. It could starve a wide split, so `a_wide_split_that_bids_the_fee_of_its_congested_destination_is_saved` checks one beside a flood of equal bids.
- **Test:** `a_split_divides_its_bid_among_its_destinations` in the ledger's `steady_floods.rs`. Without the fix it failed with `requests that were charged or refused`, for 652 to 970 of 2,100. On real nodes, all 7,840 transfers were free in its author's run.
- **What remains:** In a model tester's six runs on a loaded machine, some transfers still paid their whole bid in four, and the script's limit was exceeded in one. The cause is not established.
  [The swing of the window](lead-flooder-window-swings.md) needs a second source, which this workload lacks. With message delays of 1 to 3 ticks, the ledger's harness charged none of its transfers or splits.
  Splits also sometimes paid 1,000 while transfers paid 0 or 1, as before the fix. No test showed either. [AN4](AN4-waiting-bid-sets-the-fee.md) later found and fixed a cause of both.
