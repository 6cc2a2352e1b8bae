# A flooding source's window swings around its share

- **Found by:** a model tester of the fee fixes.
- **Showed as:** With Q = 200, one source offered 600 bids of 0 and 100 bids of 100 per block, and another offered 70 transfers. On real nodes the flooder's window varied between 81 and 224, around a share of 130.
  So 11% of the high bids paid their whole bid, and 23% with 60 ms added to the round trip. It shows both before and after the fixes of VC1 to VC5.
- **Cause:** At each seal, `grant_windows` divides the block's allowance over the current requests, so the flooder gets what the light source leaves. That source's rate is constant, but under network jitter its request is not.
  Traces of the grants in the ledger's harness show two reasons. The grants on real nodes were not traced.
  1. `get_extra_window` multiplies the rate by the last measured round trip plus 1. That is a difference of block heights, so a short round trip measures 1 if it spans a seal, and otherwise 0.
     Each rise adds a block's offers to the request, which becomes 140 instead of 70.
  2. A delivery that arrives near the destination's seal counts for either block. With two batches per block, the request is then 35 or 105.

  A request above 100 makes the two sources divide the allowance evenly. The uneven arrivals also raise the backlog in some blocks, which lowers the allowance below Q.
  The flooder then has less window than high bids, so one of those loses and sets the price.
- **Failed attempt:** Counting the round trip as at least 1 block removes the first reason. The test below then charges no high bid, and the ledger's other integration tests pass. But the second reason remains.
  Of 24 runs with jitter (4 or 16 shards, delays of up to 2 or 3 ticks, six arrival patterns), 6 still charged high bids, against 23 without the change. It would also make every nearby source hold another block's offers as window.
  It was not run in the simulator or on real nodes, and is not part of the code.
- **Options:** Not built: while congested, limit a light source's grant per block to about its reported rate, or average the flooder's window over several auctions. The first could delay a source within its share, and the second could idle the quota.
- **Test:** `known_issue_round_trip_jitter_of_a_light_source_raises_the_fee_of_a_flooding_source` in the ledger's `steady_floods.rs`, where messages take a seeded 1 or 2 ticks. It fails with
  `high bids within the share that paid max_fee`, for 0, 97, 193 and 0 of 1,500 in its four arrival patterns. It covers the first reason; delays of up to 3 ticks still fail after the attempt above.
  `high_bids_within_the_share_are_not_fully_charged_with_only_a_light_source_or_only_jitter` holds its controls, which count none.
- **Status:** The window still swings, but a bid that wins a block later [no longer sets the fee](AN4-waiting-bid-sets-the-fee.md), and the test is an ordinary one.
