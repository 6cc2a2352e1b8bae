# AN4. A bid that won a block later set the fee

- **Found by:** a model tester of the answers. KD10, KD11 and KD12 were known forms of it.
- **Showed as:** At the start of a flood of zero bids, 30% to 90% of the high bids paid their whole `max_fee`, although none was refused. So did some beside a light source with jitter, and under a flood of transactions, which then paid that price too.
- **Cause:** Grants vary from block to block. In a block with less window than high bids, one of them stayed for its second auction, and set the price of the first.
- **Fix:** Only a bid that the auction refuses sets its price. Among equal bids, the newest now go first only if that bid's own queue is overloaded, so a flood of lower bids does not make the older ones lose. See [the decision](../auction-price.md).
- **Cost:** The price follows a rise of the bids one block later.
- **Test:** `a_bid_that_wins_its_second_auction_sets_no_price` in the ledger's `fees.rs`. In `steady_floods.rs`, `high_bids_and_splits_pay_no_bid_that_wins_at_the_start_of_a_flood_of_splits` and the two former expected failures.
  The simulator's checker now requires that a bid which explains a price is refused.
