# VC1. Splits that one shard refused congested their other destinations

- **Found by:** a model tester of the core.
- **Showed as:** Splits had one leg to a flooded shard, and were resent as documented. Their other destination used 56% of its quota, but charged up to 122 of a bystander's 4,000 transfers their whole `max_fee`.
- **Cause:** Each attempt counted as demand at all of its destinations, before one of them refused it.
- **Fix:** If a destination is congested, a split counts only at its bottleneck, and at the others once it is saved. The bottleneck has the least free window per leg. For a bid that is too low, only destinations with a fee qualify.
- **Options:** Counting at the destinations with the highest fee was built first, and failed the test with 1,100 to 1,300 of 1,500 requests. The likely reason is that the start of a flood congests both shards, and the splits then keep the idle one's fee as high as the other's.
- **Cost:** Until a source hears of a congestion, its splits still count everywhere. Waiting splits still request window at all destinations.
- **Risks:** Only the reported demand changes, so no payment can be lost or repeated. A flood of splits could go unnoticed and be free, which `a_flood_of_splits_is_charged_and_uses_the_quota` checks.
- **Test:** `splits_that_one_destination_refuses_do_not_congest_another` in the ledger's `steady_floods.rs`. Without the fix it failed with `requests that were charged or refused`, for 910 to 1,050 of 1,050. On real nodes, 4,000 of 4,000 transfers are free.
