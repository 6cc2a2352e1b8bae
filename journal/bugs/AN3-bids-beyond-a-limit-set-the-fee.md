# AN3. Bids beyond a spending limit set the fee

- **Found by:** a model tester of the answers.
- **Showed as:** A payer whose limit allowed one more transfer sent 60 bids of 9,000 to a congested shard. 59 got `limit_exceeded`, and the other payers paid 9,000 instead of 10.
- **Cause:** The auction and the count of demand added up a payer's waiting amounts against its balance, but compared each with its limit alone.
- **Fix:** Both now ask `BalanceRules` whether the limits allow the transfer besides the payer's earlier waiting amounts.
  The count of demand had the same mistake for refunds beyond one original, payroll rows to one payee, and the limits and later payers of transactions. All of these are now left out too.
- **Cost:** A waiting transfer is 8 bytes larger. An uncontended transfer does no new lookup. A transaction with a cross-shard leg allocates a list of its payers.
- **What remains:** Demand is counted by destination, and apart for transfers and transactions, so funds for one transfer can count once in each.
- **Test:** `amounts_that_exceed_a_spending_limit_together_set_no_price` and the tests that end in `are_no_demand`, in the ledger's `fees.rs`.
  The simulator's runs with assets draw floods with such bids. 5 of 200 such seeds found the injected bug, and 2 with longer floods, so `a_bid_beyond_a_spending_limit_that_sets_the_price` scripts it.
