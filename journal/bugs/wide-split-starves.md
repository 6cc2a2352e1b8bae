# A split with many legs to one congested shard is never saved (EX18, KC16; narrowed)

Found by a model tester, by reading the code.

**Symptom.** With a quota of 64 and six flooding sources, a split with 16 legs to that shard is `congested` at any bid. No money moves, and its id stays unused.

**Cause.** The pair is granted about 10 receipts per block, and each auction gives all of them to transfers.

**The fix that was undone.** In `25116bd`, a funded split that bid the fee and did not fit made its pair keep half of its grants out of the auctions, up to the split's legs.
The reserve outlived the refusal, so that a resend could take it. On real nodes with splits of mixed widths, 67 with 16 legs were saved instead of 1.

| Other option | Why not |
|---|---|
| The split holds window while it waits | With one grant per block it would outlast its client's timeout. A split that never passes would take new grants with each attempt. |
| Drop the reserve when the pair is not congested | The base fee can lapse in every third block of a flood, and the reserve then never filled. |
| Never release a reserve that is still requested | With wide splits from all of 64 sources, the reserves took the whole window budget, and 8 to 16% of the quota was used. |
| Release it only if the destination has no backlog | A split that can never fit took 80% of its shard's grants, while another source kept the backlog up. |

**Why it was undone.** A model tester found three regressions on real nodes:

| Id | Regression |
|---|---|
| US1 | A reserve outlived the window of a recovered pair. A split was then committed beyond the window, and every replica of its healthy source stopped for good. |
| US2 | Cheap splits with 16 legs displaced a narrower one at any bid: 7 and 22 were saved instead of 54. |
| US3 | With wide splits from most sources, only 79 to 81% of the quota was used, ordinary transfers halved, and the longest delay rose from 2 to 7 blocks. |

US1 looked easy to fix. But US3 follows from holding window at all, and it makes ordinary transfers pay for a request that can instead be sent as narrower splits.

**The fix in 0.5.0.** A waiting transaction that outbids every transfer of its congested pairs, and whose legs two grants would cover, makes that seal's auctions leave their windows unspent.
Nothing is reserved: the mark holds for one block, and the next seal checks the real window. So US1 has no state to outlive a recovery, and US2's cheap splits do not qualify.
With 7 and 8 shards and a quota of 64, over 95% of the quota is used even if every source sends such splits.

With three grants, 10 sources were served too, but only 89% of the quota was used if all of them sent wide splits, which is US3 again.

**What remains.** A split with more legs than two grants: 16 legs need a quota of 8 per flooding source. Only the destination could serve it, by granting by bid, and its demand reports carry no bids.

**Tests.** `a_split_with_the_highest_bid_adds_up_the_grants_of_a_congested_pair` and `a_split_that_outbids_no_transfer_adds_up_no_grants`. Expected to fail: `known_issue_a_split_with_more_legs_than_two_grants_of_a_congested_pair_is_never_saved`.
