# VC3. Splits that bid 0 displaced transfers with higher bids

- **Found by:** a model tester of the core.
- **Showed as:** In every other block, 100 splits with a bid of 0 were saved for free, while transfers with a bid of 100 lost or paid 100.
- **Cause:** Splits are served before the auction, at the previous auction's fee, and took half of the window whatever the transfers bid. The displaced transfers set a fee that refused the next block's splits, so the fee fell to 0 again.
- **Fix:** At an auction, a split leaves room for every funded transfer that bids more than the split can pay per leg to that shard. The auction of the same entry allocates that room, so no window is held as in [US3](US3-split-reserves-idle-the-quota.md).
- **Follow-up:** The first version caused [VF1](VF1-unfunded-bids-starve-splits.md) and left [VF2](VF2-split-surplus-counts-at-each-destination.md).
- **Cost:** A split that bids exactly the quoted fee can get `congested`, as a transfer can. Splits still pay the previous fee, and still leave half of the window to lower bids.
- **Risks:** The check only adds a reason to wait, so no receipt can exceed the window as in [US1](US1-split-reserve-stops-source-shard.md). It could idle the quota, so the test checks that 97% is used.
- **Test:** `splits_do_not_displace_transfers_with_higher_bids` in the ledger's `steady_floods.rs`. Without the fix it failed with `requests that were charged or refused`, for 1,044 to 1,309 of 2,100. On real nodes, none of 4,480 high bids pays 100. All were free in one run, and 180 paid 1 in another.
