# US2. Cheap wide splits displaced a narrower split at any bid

- **Found by:** a model tester of the [fix for wide splits](wide-split-starves.md), on real nodes. No release had it.
- **Showed as:** In 120 blocks of a flood, a client with a `max_fee` of 1,000,000 had 7 and 22 splits saved, and one with 800 and wider splits had 73 and 66. Without the reserve, the first had 54.
- **Cause:** The reserve took half of each grant regardless of bids, and narrower splits could not use it until it was full.
- **Fix:** `44aba52` undid the reserve.
- **Cost:** Wide splits starve again.
- **Test:** None, since the reserve no longer exists.
