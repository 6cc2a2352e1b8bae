# VC4. Under a steady flood, congestion ended in every other block

- **Found by:** a model tester of the core.
- **Showed as:** One source offered 3 Q with a bid of 0 and 0.7 Q with a bid of 100. If it sealed together with its destination, the fee alternated between 0 and 100, and 58 to 60% of the high bids paid 100.
- **Cause:** The destination counts an offer for the block in which its report arrives. An uncharged source reported at once, and a charged one at its seal. So the first congested block had no report, which ended the congestion.
- **Fix:** A charged source also reports with each entry that has an offer, even a refused one.
- **A regression on the way:** Congestion then also ended a block earlier, so a flood's last losers waited for free window for up to 8.7 blocks. That failed `floods_are_bounded_fair_and_priced_by_size`
  with a p99 of 5.1 blocks against 5. An attempt that has entered an auction now ends at its second seal, even if the congestion has ended.
- **Options:** Not built: a higher cap on the excess would hide the gap, but prolong every congestion and leave [VC5](VC5-light-source-stays-charged-after-burst.md). Counting by the source's height needs a mapping between the two shards' blocks.
- **Cost:** A charged pair exchanges messages per entry instead of per block, as an uncharged one does. A simulated flood of 2 Q from 64 shards took 58% more packets and 33% more bytes. The CPU time was not measured.
- **Risks:** Reports are hints, and no entry is applied differently, so no payment can be lost or repeated. Earlier reports also carry earlier requests for window, which could skew the grants. The simulator's backpressure targets check the quota, fairness and delay.
- **Test:** `high_bids_within_the_quota_pay_nothing_beside_a_flood_of_zero_bids` in the ledger's `steady_floods.rs`. Without the fix it failed with `requests that were charged or refused`, for 1,309 of 2,100. On real nodes, the fee changed 0 times in 29 steady blocks instead of 28. Outside those blocks, 196 and 438 of a run's 5,600 high bids still paid 100.
- **What remains:** The cause of those fees is not established, and no test shows them. [The swing of the window](lead-flooder-window-swings.md) needs a second source, which this workload lacks.
