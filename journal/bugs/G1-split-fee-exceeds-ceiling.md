# G1. A split paid more than `fee_ceiling`

- **Found by:** a model tester, as a lead.
- **Showed as:** During a flood at any price, a split with 4 legs paid 40,000 under a ceiling of 10,000. It never exceeded its `max_fee`.
- **Cause:** The ceiling bounded each leg's fee, but not their sum.
- **Fix:** The total and `current_fee` are capped. Legs pay in order until the cap is reached. Splits that bid the ceiling or more rank as equal. Refusing such a split was rejected, since no bid could then save it.
- **Cost:** Near the ceiling a leg costs less than a transfer. Splits still leave transfers their half of the window.
- **Test:** `the_total_fee_of_a_split_is_capped_at_the_fee_ceiling`.
