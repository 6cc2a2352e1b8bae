# REC1. Refunds that waited for a failover of their destination paid congestion fees

- **Found by:** a model tester of the record.
- **Showed as:** At a steady 0.8 Q, a pause or a disk stall of the destination's leader made about 310 of 5,760 refunds pay up to their whole `max_fee`.
- **Cause:** A refund counts as demand only once the destination has confirmed its original. After the election, the refunds of several blocks were confirmed together and reported for one block. Transfers, captures and splits to a new payee wait for the destination's account count, and had the same bug.
- **Fix:** The source counts such offers by the block of their arrival. For a block, it reports at most the highest of these counts. The request for window still covers them all.
- **Options:** Leaving late offers out would hide a flood of refunds whenever reads take longer than a block. `start_catch_up` would divide all of the link's offers for 3.5 s, and one slow refund in each such period would keep a flood free. Counting on arrival would count unfunded refunds, and those without an original.
- **Cost:** A flood whose offers all wait is noticed up to one block later.
- **Test:** `refunds_that_waited_for_a_failover_of_their_destination_are_free`, and the same for transfers and splits to a new payee, in `crates/ledger/tests/ledger/fees.rs`. Captures take the path of transfers. `a_flood_of_refunds_pays_fees` and `a_constant_delay_does_not_lower_the_report` check the other direction. On real nodes, 6 of 9 faults caused fees before, and 0 of 4 after.
