# A split with many legs to one congested shard was never saved

Found by a model tester, by reading the code.

**Symptom.** With a quota of 64 and six flooding sources, a split with 16 legs to that shard was `congested` at any bid. No money moved, and its id stayed unused.

**Cause.** The pair is granted about 10 receipts per block, and each auction gave all of them to transfers.

**Fix.** A funded split that bids the fee, and does not fit in a congested pair's window, makes the pair keep half of its grants out of the auctions, up to the split's legs.
The reserve outlives the refusal, so a resend takes it. It is granted window in the leader's memory, so neither the delay bound nor any format changes.

**Options.**

| Option | Why not |
|---|---|
| The split holds window while it waits | With one grant per block it would outlast its client's timeout. A split that never passes would take new grants with each attempt, whereas a full reserve takes none. |
| Drop the reserve when the pair is not congested | The base fee can lapse in every third block of a flood, and the reserve then never filled. |
| Never release a reserve that is still requested | With wide splits from all of 64 sources, the reserves took the whole window budget, and 8 to 16% of the quota was used. |
| Release it only if the destination has no backlog | A split that can never fit took 80% of its shard's grants, while another source kept the backlog up. |

**Cost.** In the ledger's tests, wide splits from one source leave 98% or more of a quota of 64 used, and 87% or more of a quota of 4 or 8. Wide splits from every source
leave 84% or more of a quota of 64 used, and 72% of a quota of 16, although few of them are saved. A shard's transfers share its grants with its wide splits.

**Risks.** A reserve moves no money, and a split still takes its sequences from the granted window. It could stop a healthy pair, as in the third option, which a test covers.

**What remains.** With more flooding sources than the quota, or wide splits from most sources, a missed grant often releases the reserve before it is full.
With a quota of 3 or less, a pair's window may never hold 16 legs. The answer is then `congested`, and no money moves.

**Test.** `a_split_with_more_legs_than_a_congested_pair_is_granted_per_block_is_saved`, `reserves_that_exhaust_the_window_budget_do_not_stop_a_congested_shard`,
`the_reserve_of_an_abandoned_split_returns_to_the_transfers` and, for the rest, `known_issue_a_wide_split_starves_if_a_shard_has_more_flooding_sources_than_quota` in the ledger's tests.
On real nodes under that flood, a client that resent for 15 s had 1 split saved before the fix, and 9 after it.
