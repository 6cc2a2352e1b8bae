# Captures got `fee_too_low` although their released funds covered the fee

- **Found by:** a model tester of the core, on real nodes.
- **Showed as:** A payer with nothing available captured 100 of each of 20 holds of 150, with `max_fee` 50. At a fee of 30, 17 were refused.
- **Cause:** The fix of [N73](N73-void-bids-set-the-price.md) divided the nth capture's own released rest by n.
- **Fix:** A capture whose rest is at least that share bids up to its rest, and reserves none of the payer's balance.
- **Options:** Adding the earlier captures' rests would count funds of captures that may lose. Its rest plus a share of the balance is not affordable if plain transfers of the payer win too.
- **Cost:** None. A capture whose fee needs both its rest and the balance still gets only the share.
- **Test:** `each_capture_bids_the_funds_that_it_releases` in the ledger's tests.
