# The wallet guide could not ship an order below 20 cents

- **Found by** a model tester of 0.4.0.
- **Showed as:** `ship_order` raised an error, and the hold stayed open.
- **Cause:** The fee of 5% rounds to 0, and a leg of 0 is invalid.
- **Fix:** The example omits such a leg.
- **Cost:** None.
- **Test:** `test_an_order_whose_fee_rounds_to_zero_ships`.
