# US3. The reserves of wide splits left a fifth of the quota unused

- **Found by:** a model tester of the [fix for wide splits](wide-split-starves.md), on real nodes. No release had it.
- **Showed as:** With 15 flooding sources that each resent a split with 16 legs, 79 to 81% of a quota of 32 was used, instead of all. The longest delay rose from 2 to 7 blocks.
- **Cause:** Reserved window counted toward the destination's budget, and 15 reserves of 16 exceeded its 192. Grants stopped until the reserves were released.
- **Fix:** `44aba52` undid the reserve, since any window that a split holds has this effect.
- **Cost:** Wide splits starve again.
- **Test:** None, since the reserve no longer exists.
