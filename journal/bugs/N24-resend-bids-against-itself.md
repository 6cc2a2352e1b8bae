# N24: a resend bid against its own transfer

**Found by** a model tester of the core.

**How it showed.** 130 winners paid 5,000 instead of 9 after an unchanged resend.

**Cause.** The price came from the first attempt beyond the window, before its id or funds were checked, and each round of an auction had
its own price. Resends also counted as demand.

**Fix.** An auction first verifies every waiting attempt (`Reservations`), then takes the winners, and then one price. `WaitingDemand` keeps
resends of waiting transfers and splits out of the reported demand.

**Options.** Attaching a resend to the waiting attempt would fix only this case, and would ignore a resend that raises its bid. A price is
now recorded only by an auction, since a split pays it: between auctions the quote uses the median waiting bid.

**Cost.** Each auction checks the id and the funds of every waiting attempt, and waiting costs two hash table updates. Not measured on real
nodes.

**Test.** `a_resend_does_not_bid_against_its_transfer` and `resends_and_unfunded_transfers_are_no_demand` in
`crates/ledger/tests/ledger/fees.rs`. The simulator checks every auction, and finds the planted bug `ResendSetsPrice`.
