# N60: a payer who could not afford the fee got `congested`

**Found by** a model tester of the core.

**How it showed.** A transfer with a high `max_fee` that left its payer 50 lost at a price of about 450, and was told to wait.

**Cause.** The reason compared `max_fee` with the fee, and not the bid, which the balance limits.

**Fix.** A waiting attempt keeps its bid, and the reason compares that.

**Cost.** None.

**Test.** `a_loser_whose_balance_limits_its_bid_gets_fee_too_low` in `crates/ledger/tests/ledger/fees.rs`.
