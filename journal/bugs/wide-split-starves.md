# A split with many legs to one congested shard is never saved (open)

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

**Test.** `known_issue_a_split_with_more_legs_than_a_congested_pair_is_granted_is_never_saved` in the ledger's tests.
