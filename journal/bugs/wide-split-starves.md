# A split with many legs to one congested shard is never saved (open)

Found by a model tester, by reading the code.

**Symptom.** With a quota of 64 and six flooding sources, a split with 16 legs to that shard is `congested` at any bid. No money moves, and its id stays unused.

**Cause.** The pair is granted about 10 receipts per block, and each auction gives all of them to transfers.

**Fix.** None.

**Options.** Skipping auctions would let the window accumulate, but then a split that never passes delays its shard's transfers for free. It needs a price for held window, and was not tried.

**Test.** `known_issue_a_split_with_more_legs_than_a_congested_pair_is_granted_is_never_saved` in the ledger's tests.
