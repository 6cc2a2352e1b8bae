# N73: cancelled or unfunded bids set the fee

**Found by** a model tester that followed leads in the payment path.

**How it showed.** Five payers paid 9,000 instead of 8, because of 60 bids that were cancelled, or that one balance of 9,100 had to cover.

**Cause.** As N24. Each bid was also limited by the payer's whole balance, not by what its other bids leave.

**Fix.** A payer's nth bid is lowered to what it could pay on all n, so every winner can afford the price. Only a bid that is covered
besides the full earlier bids sets the price. Payroll rows to one payee and refunds beyond one original exclude each other as resends do.

**Options.** Reserving each full bid for the ranking too would refuse a small payer's second transfer at any real price. Letting the lowered
bids set the price is consistent, but that payer would still raise the fee to about 470. A bid that sets no price must not be refused in
favor of that price, so it stays for further auctions.

**Cost.** Such a bid waits up to 3 s instead of two blocks. A flooder with a small balance pays less than its bids.

**Test.** The four tests that end in `set_no_price` or `sets_no_price` in `crates/ledger/tests/ledger/fees.rs`.
