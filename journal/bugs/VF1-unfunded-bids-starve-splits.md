# VF1. Bids that their payer could not fund starved splits

- **Found by:** a model tester of the fee fixes. A regression of the fix of [VC3](VC3-zero-bid-splits-displace-higher-bids.md).
- **Showed as:** A payer with a balance of 40,000 sent 3 Q transfers per block with `max_fee` 1,000. All 112 splits of another payer with `max_fee` 500 got `congested` with `current_fee` 0, while the same payments as transfers were free.
- **Cause:** Splits are served before the auction, and read the waiting bids before the auction had lowered them to what their payers could fund.
- **Fix:** At a seal with waiting splits, the leader first runs the auction's verification on each congested pair. Attempts that it excludes return to the end of the queue, so that the auction's own pass sees them in the same order.
- **Cost:** At such a seal, bids are verified twice. The CPU time was not measured.
- **Risks:** The extra pass saves nothing and takes no window, so it cannot pay twice or exceed a window. It answers only settled and unfunded attempts, as the auction of the same entry would, and is skipped where no auction follows: on a full disk and for a halted pair. A wrong count of waiting attempts could stop a leader, so the count is updated around the pass, and the tests of floods run it at every seal.
- **Test:** `underfunded_bids_do_not_displace_splits` in the ledger's `steady_floods.rs`. Without the fix it failed with `requests that were charged or refused`, for 150 of 150. On real nodes, 112 of 112 splits are saved.
